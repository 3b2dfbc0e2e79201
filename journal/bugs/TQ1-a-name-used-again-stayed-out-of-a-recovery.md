# TQ1: a name that was used again in a recovery stayed out of a later loss's

**Found by** a tester who attacked the fix for TO7, on real processes.

**How it showed.** After a restore a book was deleted and made again. Ann saved an edit and went away, and two disks were lost. `stet recovery` listed nobody, and her paragraph was then there twice.

**Cause.** A deletion or a discard ends the manuscript's recovery, as an operator can by name. A later loss kept the recovery's id, so it stayed ended.

**Fix.** They are noted as [TO7](TO7-a-loss-within-a-recovery-kept-its-date.md)'s endings are, so a later loss gives the manuscript an id of its own.

**Test.** `TestALossTakesInABookWhoseTextWasErasedInTheRecovery`, in internal/backup. The tester's case on real processes now lists Ann, and is exact.

**Cost.** A deletion reads the recovery's setting, and during a recovery writes a small record.

**Attacked.** On three real store nodes. Of ten books that were deleted or discarded in a recovery, each read the same after a later loss as without one, also when laptops returned late.
The fix caused two faults. If a laptop of another book returns first, it proves the loss and the cluster gets a new id. A book that has logged its own id by then can no longer adopt its laptops' states:
they were merged by paragraphs, and one doubled, where the build before was exact (UB1). And parallel deletions compete for the one log of endings: of 750 by 250 clients on a busy machine, 106 got 503 (UB2).
