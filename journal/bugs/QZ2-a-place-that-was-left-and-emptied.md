# QZ2: an archive could not go back to a place that had been emptied

**Found by** the tester of the operator's tools.

**How it showed.** After a move from A to B and back, with A emptied, a cluster never changed over, and `stet serve` did not start.

**Cause.** The store missed its last generation at A, though it had left that.

**Fix.** Only the store's newest generation can be missed. After `--archive none` that is still A's, and the store cannot tell an emptied place from a lost one. It refuses, and now asks for a place under another name.

**Test.** `TestTheArchiveMayGoBackToAPlaceThatHasBeenEmptied`.
