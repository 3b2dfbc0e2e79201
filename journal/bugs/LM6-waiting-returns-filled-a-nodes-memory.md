# LM6: waiting returns filled a node's memory

**Found by** the tester of the cluster's limits.

**How it showed.** Forty backlogs of 60,000 keys grew a node by 2.3 GiB, under a budget of 256 MiB, and other writers waited 9 s.

**Cause.** Each batch was decoded under the partition's lock as soon as it was due, at 40 times its size, and then waited for a core in that form.

**Fix.** A batch waits as the bytes that came. Its job decodes and checks it once that has a core and its memory, without the lock.

**Cost.** None.

**Tests.** `TestABatchIsNotDecodedUntilItsJobRuns`.
