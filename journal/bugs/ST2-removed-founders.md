# ST2: removed founders that returned empty took the cluster over

**Found by** the outside reviewer of 1.0's store.

**How it showed.** Every manuscript read as empty, and edits confirmed meanwhile were lost.

**Cause.** The blank founders founded the groups again, and nothing told their cluster from the real one.

**Fix.** The founders agree on a random id (`raftstore/cluster.go`). It is on each disk, in each hello, and in each client's request.
Clusters that 1.0 founded have the id 0, which needs no agreement and no new format.

The first form let an empty founder take the real id and keep the replicas that it had founded. The simulator then showed three of them
starting a group again under that id, in 2 of 100 such seeds. They now drop those replicas (`unfound`).

**Test.** `TestRemovedFoundersThatReturnEmptyDoNoHarm`, `TestLossSeeds`.

**Cost and limits.** 1.0 cannot use a cluster that this release has founded. A server that starts, and can reach only the reinstalled
founders, is refused only once the real cluster has called those.

**Attacked.** On a real cluster of 1.0 that was upgraded, reinstalled founders did no harm. Founders that are reinstalled with 1.0 itself
make up no id, and did harm: BS5, BS6.
