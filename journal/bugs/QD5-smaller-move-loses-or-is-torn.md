# QD5 (open). The smaller of two moves can lose, if the text was moved before

**Found by** the tester of [the new editing rules](../what-writers-mean.md), which caused it.

**How it showed.** A paragraph was moved, and then grew. Ann moved its new sentence while Ben, offline, moved all of it. Her move was dropped.

**Cause.** A move outranks the one that holds its text by claiming no larger a size. So both claimed the old size, and their stamps decided.

**Not tried.** Releasing the earlier move, as 1.2 did, would stop an undo from putting the text back.

**Test.** `TestTheSmallerMoveWinsInTextThatWasMovedBefore` is expected to fail.
