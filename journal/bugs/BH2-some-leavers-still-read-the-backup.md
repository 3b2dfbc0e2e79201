# BH2 (partly open): some laptops that had left still read the backup, without their own last edits

**How it showed.** During a recovery, a laptop opened a manuscript that it had edited and left, and synced without its last edits.
It is what the fix for [AF3](AF3-a-leaver-reads-the-backup.md) left.

**Causes and fixes.**

- A reader's ask logs nothing, so no ledger told it of the recovery. A laptop with a bookmark now says so, and the answer tells it.
- It waited only for the co-editors that it knew. Nobody knows of one who joined after it left, so it now waits until its edits are back
  or the recovery ends. The bookmark no longer lists co-editors.
- A bookmark went with its note, after 1,000 leavings. It now stays.

**Tests.** `TestALaptopThatHasLeftDoesNotReadWithoutItsOwnEdits`, `TestALaptopThatHasLeftWaitsForALaterJoiner`, `TestABookmarkOutlastsItsNote`.

**Cost.** If the edits are lost for good, the laptop shows and saves nothing in that manuscript until the recovery ends, which an operator can
bring about. No rule can wait less: the laptop and the service hold the same bytes whether or not a later joiner is on its way.
So the wait no longer ends when all the known co-editors are back, and the simulator's operator ends a recovery without waiting for such a laptop.

**Still open, and no fix is possible.** Release 1.0 keeps nothing of a manuscript that it has left. If the laptop joined after the backup,
neither does the service. So it is byte for byte a new laptop, and only making every newcomer wait for the whole recovery would cover it. Then nobody could
open a book after a restore. `TestALaptopThatLeftUnderRelease1DoesNotSyncWithoutItsOwnEdits` is marked as expected to fail.
Before a loss is noticed nothing waits either, which is [SV1](SV1-old-disks-look-like-a-restart.md).
