# XA1: an old disk revived a group that nodes being removed still held

**Found by** a tester of the fix for WA2, on real processes.

**How it showed.** As [WA2](WA2-an-old-disk-revived-a-moved-group.md), but the added nodes had just been removed again, and were paused before they had given their groups back. Confirmed imports were lost.

**Cause.** The guard waited only for active nodes.

**Fix.** If most voters are blank, a replica that has data waits for every node that was not yet removed in the layout on its own disk. The group can have moved only to those.
A newer layout is saved only once no such replica is guarded, so another restart forgets nothing. Waiting for all removed nodes would have made an outage of
two lost disks in any cluster that has ever replaced a node.

**Tests.** `TestAnOldDiskDoesNotReviveAGroupThatRemovedNodesStillHold` fails on all five seeds without it. `TestAGroupComesBackFromTwoEmptyDisksThoughARemovedNodeIsGone` is the honest case.

**Cost.** If a node was down all through the removal of two others, and the other two disks of a group are then lost, it waits for a removed one, or for `--trust-disk`.
