# ST3: one disk from before a restore overwrote two good ones

**Found by** the outside reviewer of 1.0's store.

**How it showed.** All that was saved since the restore was gone, and `stet status` succeeded.

**Cause.** Terms start again after a restore, so the old disk had the highest, and set everybody's floor.

**Fix.** The cluster's id (ST2). The odd node is ignored, and keeps its files. Ids rise with the time of founding. The others count a
node of an older cluster as an empty disk and go on; for one of a newer cluster they wait, since their own disks may be the wrong ones.

**Test.** `TestADiskFromBeforeARestoreDoesNotWin`, `TestLossSeeds`.

**Cost and limits.** Two clusters that 1.0 founded have the same id. See BS1 for those.

**Attacked.** With both clusters founded by 1.0, the old disk still won (BS1, BS4). The message for the operator named the wrong node (BS3).
