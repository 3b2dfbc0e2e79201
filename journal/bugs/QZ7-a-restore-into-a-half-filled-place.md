# QZ7: a restore during a first upload to a new place serves nothing

**Found by** the tester of the operator's tools.

**How it shows.** The cluster is lost once some partitions are at a new place. Empty stores are started with that place, and the old one is restored into them. That succeeds, but they serve nothing.

**Cause.** [QS2's fix](QS2-a-restore-during-a-move.md) takes over only a place that has no manifest. That may be right, as the new place has newer work, but the restore should say so.

**Fix.** The restore asked the nodes about their archive only without `--take-over`. It now always does, and names the generation that it reads. A node answers by the same rule that would refuse it later.
The restore then stops before it fills anything, and gives the three ways on: the old place, an empty one, or `--replace-archive`. Taking the place over unasked would delete the newer work.

**Cost.** One listing of the archive by each node.

**Tests.** `TestARestoreCanTellThatAPlaceWhoseFirstUploadIsHalfDoneWouldRefuseIt`, `TestARestoreIsRefusedIfTheStoresArchiveHasOtherWork`.
