# SY8: an old copy of a disk made its saved edits again

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** A restored laptop deleted a paragraph that had since been typed again.

**Cause.** Only a checksum could show that an item was logged, and that differs once its writer has gone on.

**Fix.** If the stream has gone beyond the outbox, an item counts as logged if the ledger has its writer at that number. If the
writer is forgotten, `recovered.Propose` deletes nothing, and marks all that it adds.

**Tests.** `TestAnOldDiskDoesNotMakeItsSavedEditsAgain`, `TestProposeDeletesNothing`.

**Cost.** None.
