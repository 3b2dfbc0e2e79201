# SZ4: a group that had not begun when the nodes were changed was stuck for good

**Found by** the simulator.

**How it showed.** `make sim`, store seed 19515 on cbdf0d7: "store0 is not ready: group 0 has not reached this node yet". Nothing was lost.

**Cause.** In a new cluster of two nodes with one replica of each group, one founder served while the other died before it had written anything.
The operator then changed the nodes. A founder with an empty disk starts no group once the layout has changed, since the group may live
elsewhere by then (`unfound`). But its groups lived nowhere.

**Fix.** The first change of nodes waits until every group has answered, and so has begun on disk.

**Test.** `TestTheNodesAreNotChangedBeforeEveryGroupHasBegun`. It and the seed fail on cbdf0d7, and pass there with the fix.

**Cost.** A cluster's first change of nodes lists every group's logs, and fails while a group has no quorum. Such a group could not move anyway.

**Attacked.** With real nodes, in clusters that had never been changed. A dead node was replaced or removed with three and five replicas, with five nodes for three,
after a restore, a loss and `--trust-disk`, and beside 1.0. With one replica, a living node and an emptied one were. While a group had no quorum the change waited, and went through once
that was mended as documented. Without the fix, the removal did not finish in those cases either. But the wait was silent: CH1.

**Seen again.** On d23a6b9, just before the fix, the Raft seeds 71611, 88276 and 94601 never began to serve. Each changes the nodes of a new cluster with one replica.
The cause was this one. In each, a founder had crashed or paused at its start, and a group "has not reached this node yet" at the end. With only this fix added to d23a6b9,
each plays the same up to the change, which then waits for that founder, and all three pass.
