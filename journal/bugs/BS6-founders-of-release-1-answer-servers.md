# BS6: removed founders that were reinstalled with release 1.0 could answer a server

**Found by** somebody attacking the fix for ST2, in the simulator.

**How it showed.** In the simulator, a client that could not reach the members asked such a founder, and read a log as empty. A write
that was confirmed there would have been lost. With one replica, the founder could also take the group over (the rest of BS5).

**Cause.** The founders have the cluster's id, 0, and soon its layout. Their answers are just those of a sound node of 1.0.

**Fix.** In a cluster of id 0, a client doubts a node that its layout lists as removed, or that it has heard on this release and now hears
on 1.0. Such a node's answer counts only if a node that is not in doubt has named it as the leader, for that very request. So a removed
node still serves the groups that it holds (`doubts` in `raftstore/upgrade.go`). Groups with one replica now leave the first history too.
A new id was not needed, and would have ended the way back to 1.0.

**Tests.** `TestRemovedFoundersThatReturnWithRelease1ServeNobody`, `TestAServerThatMissedARemovalDoubtsTheReinstalledFounder`,
`TestAReinstalledFounderDoesNotTakeOverAClusterWithOneReplica`. `TestARemovedNodeServesWhileAnotherNamesItAsTheLeader` is the honest case.

**Cost.** One more frame on a client's connection, which 1.0 ignores, and one more round trip to a removed leader. If all the members of a
group are removed at once, it is out of service until a new one is up. Servers must go back to 1.0 before the last store nodes.

**What no design can do.** A server has no disk. If it starts, and reaches only such founders, which the real cluster does not reach, it
gets the bytes that a new cluster would send, with or without ids. The guarantees say so.

**Attacked.** The way back with more nodes than replicas found [BD4](BD4-the-way-back-with-more-nodes-than-replicas.md). Part of what no design was said to do
could be done: see [BD1](BD1-reinstalled-founders-outvote-the-cluster.md) and [BD2](BD2-a-server-that-reaches-only-reinstalled-founders.md).
