# XH3: a node that had been frozen revived a group during a removal

**Found by** a tester of the fix for XA1, on real processes.

**How it showed.** As [XA1](XA1-an-old-disk-revived-a-group-during-a-removal.md), but the stale node had been frozen and removed as dead, and then thawed. A false recovery began in 10 of 16 runs, and one lost confirmed text.

**Cause.** A node that has not restarted has no guard. Its call for votes made blank replicas on the two replaced disks, and those waited only for active nodes.

**Fix.** If no active node has data of the group, a blank replica waits for the removed ones too.

**Tried first:** always waiting for them. That is simpler, but two lost disks then stopped any cluster that had ever replaced two nodes (`TestAGroupComesBackFromTwoEmptyDisksThoughRemovedNodesAreGone`).

**Test.** `TestAFrozenNodeDoesNotReviveAGroupThatRemovedNodesStillHold` fails on all five seeds without it.

**What is left.** By reading, a frozen node that is never removed can still do it, if both disks are replaced while it is away and `stet status` fails. See [XA5](XA5-a-move-that-only-an-absent-node-knows-of.md).
