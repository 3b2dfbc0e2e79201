# TC8: `stet nodes remove --wait` succeeded while the node still voted

**Found by** a tester of the core, on real processes.

**How it showed.** A cluster with one replica moved off a node, which was paused for 2.6 s once the other had copied everything. The command exited 0, and no longer
listed the node. The operator switched it off. Its groups had two voters, so most manuscripts could not be read until it was started again.

**Cause.** A survey went by what a removed node said of itself. One that did not answer seemed to have no replicas, and so to be gone.

**Fix.** Each replica reports its group's voters. A removed node counts as holding every group in which some replica lists it. So `--wait`, `stet status` and
the refusal in `stet nodes add` all see it.

**Test.** `TestARemovedNodeThatDoesNotAnswerIsNotSettledWhileItVotes`, in internal/store/datanode.

**Cost.** A few bytes for each group in a node's status. The address of a dead node cannot be added again until its groups have dropped it. Nodes of 1.0 report no
voters, so a group that only they hold is judged as before.

**Attacked.** On real processes. With one replica, four nodes in turn were removed while they were paused again and again, and killed as soon as `--wait` returned. Every manuscript could be read.
With three, the removal of a paused node and of a dead one ended, and the dead one's address could be added again. Nothing was found.
