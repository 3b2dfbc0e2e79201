# XH3: a node that had been frozen revived a group during a removal

**Found by** a tester of the fix for XA1, on real processes.

**How it showed.** As [XA1](XA1-an-old-disk-revived-a-group-during-a-removal.md), but the stale node had been frozen and removed as dead, and then thawed. A false recovery began in 10 of 16 runs, and one lost confirmed text.

**Cause.** A node that has not restarted has no guard. Its call for votes made blank replicas on the two replaced disks, and those waited only for active nodes.

**Fix.** If no active node has data of the group, a blank replica waits for the removed ones too.

**Tried first:** always waiting for them. That is simpler, but two lost disks then stopped any cluster that had ever replaced two nodes (`TestAGroupComesBackFromTwoEmptyDisksThoughRemovedNodesAreGone`).

**Test.** `TestAFrozenNodeDoesNotReviveAGroupThatRemovedNodesStillHold` fails on all five seeds without it.

**What is left.** By reading, a frozen node that is never removed can still do it, if both disks are replaced while it is away and `stet status` fails. See [XA5](XA5-a-move-that-only-an-absent-node-knows-of.md).

**Attacked.** On real processes, by a tester who did not write the fix. The scripts of XH3, XA1, WA1 and WA2 pass. But the fix as first made caused two outages in a cluster that has ever replaced two nodes.
If each disk of a group was empty or had lost its last writes, the group waited for those two, and `--trust-disk` is ignored during a repair (YD1).
And if two disks are lost while the third's node is being removed, it waits until `--trust-disk` is used (YD2). The build before came back in both cases.
