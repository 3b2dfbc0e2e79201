# NS8, KN125: restoring a heavily marked paragraph took a million edits

**Found by** a developer, and again by the tester of networks and sizes.

**How it showed.** It was refused with 413 after 200 insertions.

**Cause.** A long mark was set again on each piece under it. And where words repeat, the comparison gave up after 400 differences, so nearly all counted as changed.

**Fix.** `versions.OneByOne` sets each mark once for its whole stretch.

**Cost.** None.

**Tests.** `TestARestoreSetsALongMarkOnceHoweverManyShortOnesAreUnderIt` and `TestAHeavilyMarkedParagraphOfOneRepeatedWordIsRestored`.
