# QJ8: a rotten manifest and a failover stopped archiving

**Found by** the tester of the operator's tools.

**How it showed.** The partition was never archived again, and the next cold start served nothing.

**Cause.** Only the owner that had written a manifest could mend it.

**Fix.** A new owner that finds no sound manifest uploads the partition again.

**Cost.** That upload.

**Test.** `TestASuccessorThatFindsNoManifestUploadsEverything`.

A cold start that came first still refused, since nothing showed that its disks were not old. It now reads [the manifest's copy](OT14-one-manifest-cost-everything.md), which shows the same.
`TestALostOrRottenManifestCostsNothing`. If both are damaged it refuses, and its log names the way out.
