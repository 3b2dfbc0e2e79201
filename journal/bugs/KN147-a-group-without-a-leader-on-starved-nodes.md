# KN147: with 2,000 partitions on starved nodes, one group had no leader after four minutes (open)

**Found by** [a trial of thousands of partitions](../leads.md), with a third of a core for each node.

**Cause.** Not found. A node names only its first group that has a problem, so the report also fits elections that never stop while the nodes are overloaded.

**What was tried.** In the simulator, three nodes with 100 partitions were paused at random from their start, for up to 1.6 s at a time, for 15 s. In all of 12 seeds every group was ready
within 6 s of the last pause. So no group was seen to stay stuck. The simulator does not charge for processor time, and the real trial was not repeated.

**Test.** None.
