# XA1: an old disk revived a group that nodes being removed still held

**Found by** a tester of the fix for WA2, on real processes.

**How it showed.** As [WA2](WA2-an-old-disk-revived-a-moved-group.md), but the added nodes had just been removed again, and were paused before they had given their groups back. Confirmed imports were lost.

**Cause.** The guard waited only for active nodes.

**Fix.** If most voters are blank, a replica that has data waits for every node that was not yet removed in the layout on its own disk. The group can have moved only to those.
A newer layout is saved only once no such replica is guarded, so another restart forgets nothing. Waiting for all removed nodes would have made an outage of
two lost disks in any cluster that has ever replaced a node.

**Tests.** `TestAnOldDiskDoesNotReviveAGroupThatRemovedNodesStillHold` fails on all five seeds without it. `TestAGroupComesBackFromTwoEmptyDisksThoughRemovedNodesAreGone` is the honest case.

**Cost.** If a node was down all through the removal of two others, and the other two disks of a group are then lost, it waits for a removed one, or for `--trust-disk`.

**Attacked.** On real processes, by a tester who did not write the fix. The scripts of WA1, WA2, WC1, WC2 and XA1 pass. So do five replicas, one replica, two lost disks after two replacements,
a founder's new address, and a rolling upgrade from 1.0. Two things broke.

- XH1, which this fix caused. While every node has a group that waits, a confirmed change of nodes is in no saved layout. If all then restart it is forgotten, and repeating it does nothing.
- XH3, which the build before has too. A stale node that was frozen, and not restarted, has no guard, and still revives a group during a removal. A false recovery began in 10 of 16 runs, and one lost confirmed text.
