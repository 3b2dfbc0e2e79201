# QD14: a revived word can lose both neighbours within the grace

**Found by** `TestRevivedWordsSeldomStray`, under [the new editing rules](../what-writers-mean.md). It is closed, as a fault of the measure.

**How it shows.** Ben keeps a word offline, while Ann drops it and moves others. In 1.2, 0 of 2,000 such words lost both neighbours. Now 12 do.

**Cause.** Absent words now belong to the text on their left, and a move can land between one and its right neighbour.

**What failed.** The test was changed to excuse a word whose neighbours had both been moved. A second reader showed that this excused all 12, some with a neighbour
that had never moved. So the test has its old measure and limits again.

**What was tried next.** All 12 were read again. In each, a move ended with the word's left neighbour, and the right one had gone or had other words put before it. `TestARevivedWordIsWhereItWouldHaveBeen` makes the same moves in a plain list that
keeps the word: all 2,000 texts are the same. Release 1.2 took the word along with a passage that did not include it, which is [EG4](EG4-undone-deletion-returns-elsewhere.md). So the two measures conflict, and no change was made.

**Test.** `TestARevivedWordIsWhereItWouldHaveBeen` replaces the marked test. [A second reader](../second-reading-of-ranks-and-referees.md) agreed.
