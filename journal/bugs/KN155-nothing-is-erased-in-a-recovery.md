# KN155: nothing is erased during a recovery (still open)

**Found by** reading the documents against the promise of `--erase-within`.

**How it shows.** Text that is deleted during a recovery stays on the disks until that ends.

**Cause.** Only a cut erases, and there is none while a laptop may still be ahead of the store.

**A failed attempt** let the owner cut. The marked test passed. But that is the planted flaw `CutInRecovery`, with which `TestEveryRuleOfRecoveryIsNeeded`
shows a recovery to be exact no longer. Late erasure is the smaller harm.

**Not tried.** Erasing bases and `kept-…` directories, which may have the only copy of what was lost. Checking a versioned bucket's permissions at the start.

**Test.** `TestABookIsCutDuringARecovery` is expected to fail.
