# AC3: a small manuscript killed every server that exported it

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** A million U+FFFC or U+2028 under one 16 kB mark ended each export in "out of memory".

**Cause.** The measure repeated a mark only for each `\n`, but the tree repeats it for each inline node and line break too.

**Fix.** Those count as breaks, so the export is refused with 409. What the measure still misses, such as JSON that swells when it
is decoded, meets the child process's limits (AC2).

**Test.** `TestExportingASmallManuscriptDoesNotKillTheServer`, `TestBombsAreAnsweredWhileOthersAreServed`.

**Attacked.** With huge texts and comments, on the routes that still worked in the server. The versions' routes killed it: BA1.
