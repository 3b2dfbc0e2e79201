# BS6 (open): removed founders that are reinstalled with release 1.0 can answer a server

**How it showed.** In the simulator, a client that could not reach the members asked such a founder, and read a log as empty. A write
that is confirmed there would be lost. It needs a cluster that 1.0 founded, and all the first members of a group empty and running 1.0.

**Cause.** The founders have the cluster's id, 0, and soon its layout. Their answers are just those of a sound node of 1.0.

**Why it is open.** A client cannot shun removed nodes, since they hold the groups while those move. It could demand a history in each
answer, but nodes of 1.0 give none, so that would end upgrades node by node and the way back. A backup and a restore with this release
give the cluster an id, which closes it.

**Test.** `TestRemovedFoundersThatReturnWithRelease1ServeNobody`, marked as a known bug.
