# QZ7: a restore during a first upload to a new place serves nothing (open)

**Found by** the tester of the operator's tools.

**How it shows.** The cluster is lost once some partitions are at a new place. Empty stores are started with that place, and the old one is restored into them. That succeeds, but they serve nothing.

**Cause.** [QS2's fix](QS2-a-restore-during-a-move.md) takes over only a place that has no manifest. That may be right, as the new place has newer work, but the restore should say so.

**Fix.** None has been tried.

**Test.** `TestARestoredStoreTakesOverAPlaceWhoseFirstUploadIsHalfDone` is expected to fail.
