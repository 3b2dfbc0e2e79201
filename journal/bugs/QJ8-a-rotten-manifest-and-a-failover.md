# QJ8: a rotten manifest and a failover stopped archiving

**Found by** the tester of the operator's tools.

**How it showed.** The partition was never archived again, and the next cold start served nothing.

**Cause.** Only the owner that had written a manifest could mend it.

**Fix.** A new owner that finds no sound manifest uploads the partition again.

**Cost.** That upload.

**Test.** `TestASuccessorThatFindsNoManifestUploadsEverything`.

A cold start that comes first still refuses, since nothing shows that its disks are not old. Its log names the way out.
