# KN147: with 2,000 partitions on starved nodes, one group had no leader after four minutes (open)

**Found by** [a trial of thousands of partitions](../leads.md), with a third of a core for each node.

**Cause.** Not found. A node names only its first group that has a problem, so the report also fits elections that never stop while the nodes are overloaded.

**What was tried.** In the simulator, three nodes with 100 partitions were paused at random from their start, for up to 1.6 s at a time, for 15 s. In all of 12 seeds every group was ready
within 6 s of the last pause. So no group was seen to stay stuck. The simulator does not charge for processor time, so the real trial was repeated.

Three empty nodes shared one core. For four minutes each named a group with no leader: first group 1, and from 108 s on group 0, which must have had one until then. So leaders come and go, and it is not one stuck group.
They were then allowed every core, but a busy machine gave each only a sixth of one, and three more minutes changed nothing. Whether they recover with enough is not known.

**Test.** The case KN147 in `testdata/cases`, which is run by hand.
