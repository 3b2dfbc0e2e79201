# RS1: a cluster that was restored from an older backup deleted the newer one

**Found by** somebody whose role is not recorded.

**How it showed.** Monday's backup was restored, though Tuesday's existed. The schedule went on, and `--keep` deleted Tuesday's, which had
the only copy of that day's versions, images and imports. A single file was replaced at once. Likewise, an emptied cluster that used
`--no-pins` or `--stores` deleted an encrypted series of 1.0 ([BV8](BV8-an-emptied-cluster-pruned-an-encrypted-series.md)).

**Cause.** A series was tied to its cluster, and not to that cluster's history.

**Fix.** A backup says which recovery it is after, and which backup its cluster last confirmed or was restored from. If the first differs from
that of the destination's newest backup, and the second is not that backup, the command sets it aside for good, and says so. It does the same with one
of 1.0 that cannot be identified or otherwise checked. Refusing to back up was the other way, but would stop the schedule just after a disaster.

**Test.** `TestAClusterThatIsRestoredFromAnOlderBackupDoesNotDeleteTheNewer` and `TestAnEmptiedClusterDoesNotContinueAnEncryptedSeriesOfRelease1`, in cmd/stet.

**Cost.** That backup stays until an operator deletes it, also where it was the one restored but had no pins. Those before it go as `--keep` says.

**Attacked.** Losses of disks, noticed or not, found [HU4](HU4-a-backup-after-a-loss-deleted-the-last-whole-one.md).
