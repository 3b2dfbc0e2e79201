# YE1: an old disk that is also damaged revives a group during a removal

**Found by** a tester of the fix for [YD1](YD1-damaged-disks-waited-for-removed-nodes.md), on real processes. The case failed before XA1's fix too. XH3's fix had closed it, and YD1's opened it again.

**How it shows.** As [XA1](XA1-an-old-disk-revived-a-group-during-a-removal.md), but both write-ahead logs of the old disk have also lost their last 100 bytes. In 3 of 3 runs, 4 of 24 books had their old text
while the removed nodes were paused, and a false recovery began. Of the 48 imports that were confirmed then or just after, 13 to 17 were gone. `stet status` succeeded.
With only the urgent lane short, no answer was wrong, but the recovery began. Without the damage, the old disk or the removal, the groups wait.

**Cause.** A salvaged replica counts as blank, so `elsewhere` does not ask how old its disk is. It also counts as having data, so nobody waits for the removed nodes.

**Fix.** Letting a replica that has applied entries wait as one that is not blank does, in `elsewhere`, changed nothing, since `saveLayout` then forgets the disk's age.
With the same condition in its `needsOld` too, the case passes on real processes, as do YD1's two cases and the test below.

Undoing YD1's fix closes this too, but is worse. A power cut with three short logs then stops, for good, any cluster that has ever replaced two nodes.

**Test.** `TestAnOldAndDamagedDiskDoesNotReviveAGroupThatRemovedNodesStillHold`, in internal/lab/sim, fails without it.

**Attacked.** On real processes, by another tester. This case passes, as do XA1's and both of YD1's and XH1's, and damage in mid-log on one node or two.
The fix has a cost (YF1). If two nodes were added and never started, and a power cut leaves two or three of the founders' logs short, removing those two leaves the store stopped, and `--trust-disk` is ignored during the repair.
Starting them helps only before they are removed. Before this fix the removal ended the wait, with `--trust-disk` if two logs were short. No answer was wrong.
