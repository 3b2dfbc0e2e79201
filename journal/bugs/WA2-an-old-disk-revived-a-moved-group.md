# WA2 (also WC2): one old disk revived a moved group, with members whose disks had been replaced

**Found by** a tester of the core and a tester of the operator's tools, independently, on real processes.

**How it showed.** A cluster grew to six nodes, and two founders' disks were replaced in turn. Later the third came back on a disk from before the growth, while the new nodes
were paused for 5 s. Old text was served, versions were gone, a false recovery began, and confirmed imports were lost. Only one disk was ever bad at a time.

**Cause.** Only a tombstone tells an old replica that its group has moved, and an emptied node never gets its tombstones back. The guard heard from all
the old voters, took two blank ones for a loss, and went on.

**Fix.** Once the nodes have changed, a blank voter's word is not enough. The guard also waits for the group's present homes, and for every node if most voters are blank.
One of them may stay silent; see [XA5](XA5-a-move-that-only-an-absent-node-knows-of.md). It reports no loss until then. A leader's proof still ends it at once. See `elsewhere` in `guard.go`.

Giving tombstones back to emptied nodes was the other way. That would not have mended the nodes that have already lost theirs.

**Test.** `TestAnOldDiskDoesNotReviveAMovedGroupWithMembersThatHaveForgottenIt` and `TestAnOldDiskDoesNotReviveAMovedGroupWithAMemberThatMissedTheMove`
fail on all five seeds without it. Both testers' scripts pass.

**Cost.** A leaderless group with an emptied disk can wait for a node that is not its member. See [XH2](XH2-unstarted-nodes-and-a-lost-disk.md).

**Attacked.** On real processes, by a tester who did not write the fix. The first script passes, but the bug remains during a removal ([XA1](XA1-an-old-disk-revived-a-group-during-a-removal.md), since fixed). The guard waits only for active nodes, and those that are being removed
may still hold the whole group. If they are paused then, one old disk beside two replaced ones serves old text, and confirmed imports are lost. The build before does the same.
Without the removal, or without the old disk, nothing goes wrong. Five replicas were not tried.
