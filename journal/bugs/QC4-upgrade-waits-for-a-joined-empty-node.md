# QC4: the upgrade from 1.0 never ended, if a node that had joined had lost its disk

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** Every node ran, and nothing was served.

**Cause.** The empty node took no calls until the others had told it the layout. They answer nobody until every node has agreed on the cluster's id.

**Fix.** That of [QC5](QC5-joined-node-with-a-lost-disk-never-returns.md). An id that the caller has only proposed is not taken for the cluster's, so the node helps to choose one, as an empty founder does.

**Cost.** Such a start takes 10 s more.

**Test.** `TestUpgradingFromTheFirstReleaseWithAJoinedNodeThatHasLostItsDisk`.
