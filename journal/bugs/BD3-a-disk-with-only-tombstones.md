# BD3: a disk with no replica, from before a restore by release 1.0, stops a group

**Found by** somebody attacking the fix for BS4.

**How it showed.** It is what [BS4](BS4-tombstones-from-before-a-restore.md) left. The earlier cluster had removed a founder. With that disk back,
the restored cluster's groups wait at their next start for the node that replaced it, which only the earlier cluster had. Nothing is lost or
answered wrongly, and emptying the disk ends it.

**Cause.** A tombstone of 1.0 does not say in which history it was written, and such a disk has nothing else to date it by.

**Test.** `TestADiskWithoutReplicasFromBeforeARestoreOfRelease1StopsNoGroup`, marked as expected to fail.

**The attempt.** `dateTombstones` was made to call these early too. That test then passed, and `TestTrueTombstonesOfRelease1AreBelieved` lost confirmed records.

**Why no fix is safe.** In that second test a founder is reinstalled with 1.0 after the upgrade, catches up, and is removed while another is down. The third
then comes back with an old disk, and the new node is slow to start. The three hold what they hold in the first test: two agree on the first members, in the later
history, and one has only tombstones of 1.0 that name a silent node. There the node is gone for good. Here it has the only copy of confirmed writes. So the
group must wait in both. A mark that this release leaves on disks would not help, since both disks were written by 1.0 alone.

**Closed in 1.2** by [refusing old programs](../one-full-stop.md).
