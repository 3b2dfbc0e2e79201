# BH2 (partly open): some laptops that had left still read the backup, without their own last edits

**Found by** somebody whose role is not recorded. It is what the fix for AF3 left.

**How it showed.** During a recovery, a laptop opened a manuscript that it had edited and left, and synced without its last edits.
It is what the fix for [AF3](AF3-a-leaver-reads-the-backup.md) left.

**Causes and fixes.**

- A reader's ask logs nothing, so no ledger told it of the recovery. A laptop with a bookmark now says so, and the answer tells it.
- A bookmark went with its note, after 1,000 leavings. It now stays.

**Tests.** `TestALaptopThatHasLeftDoesNotReadWithoutItsOwnEdits`, `TestAReadersWaitForItsOwnEditsEnds`, `TestABookmarkOutlastsItsNote`.

**Cost.** A reader now waits as a writer does.

**Still open: a later joiner.** The laptop waits only for the co-editors that it knew. If one who joined after it had left alone holds its edits,
it syncs without them, and they show when that one is back. `TestALaptopThatHasLeftWaitsForALaterJoiner` is marked as expected to fail.

A fix was built, landed and undone, since it was worse than the bug ([CB1](CB1-a-leaver-waited-for-nobody.md)). The laptop waited until its edits were back or
the recovery ended. No exact rule can wait less: the laptop and the service hold the same bytes whether or not a later joiner is on its way.
So that test and "when all are back" of `TestTheWaitForALaptopsOwnEditsEnds` cannot both hold.

**Still open: release 1.0, and no fix is possible.** It keeps nothing of a manuscript that it has left. If the laptop joined after the backup,
neither does the service. So it is byte for byte a new laptop, and only making every newcomer wait for the whole recovery would cover it. Then nobody could
open a book after a restore. `TestALaptopThatLeftUnderRelease1DoesNotSyncWithoutItsOwnEdits` is marked as expected to fail.
Before a loss is noticed nothing waits either, which is [SV1](SV1-old-disks-look-like-a-restart.md).

**Attacked.** The wait for a later joiner was undone (CB1). A reader's wait ends when all are back, and with the recovery.
