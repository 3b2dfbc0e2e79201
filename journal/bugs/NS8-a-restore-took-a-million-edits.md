# NS8, KN125: restoring a heavily marked paragraph took a million edits

**Found by** a developer, and again by the tester of networks and sizes.

**How it showed.** It was refused with 413 after 200 insertions.

**Cause.** A long mark was set again on each piece under it. And where words repeat, the comparison gave up after 400 differences, so nearly all counted as changed.

**Fix.** `versions.OneByOne` sets each mark once for its whole stretch.

**Cost.** None.

**Tests.** `TestARestoreSetsALongMarkOnceHoweverManyShortOnesAreUnderIt` and `TestAHeavilyMarkedParagraphOfOneRepeatedWordIsRestored`.

**It came back for a while,** as a 503. The mending of tables asked at each edit whether the text has a cell, by a pass over all its different marks. That took 105 of 140 s.
A profile of the small test had blamed the mends of a returning laptop, and sparing those changed nothing. A short edit now reads only its own characters.
