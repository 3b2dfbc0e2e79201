# QD5. The smaller of two moves can lose, if the text was moved before

**Found by** the tester of [the new editing rules](../what-writers-mean.md), which caused it.

**How it showed.** A paragraph was moved, and then grew. Ann moved its new sentence while Ben, offline, moved all of it. Her move was dropped.

**Cause.** A move outranks the one that holds its text by claiming no larger a size. So both claimed the old size, and their stamps decided.

**Fix.** A move names the one that it succeeds, and keeps its true size: see [ranking moves](../ranking-moves.md), which has the other options.

**Tests.** `TestTheSmallerMoveWinsInTextThatWasMovedBefore`, `TestAMoveSucceedsTheOneBeforeAndStillRanksByItsSize`.
