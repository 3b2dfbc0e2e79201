# YF1 (open): damaged disks wait for good for nodes that never started

**Found by** a tester of the fix for [YE1](YE1-an-old-and-damaged-disk-revives-a-group.md), on real processes. That fix caused it.

**How it shows.** Two nodes are added and not started. A power cut then leaves two or three founders' logs short. The store waits for the two, and starting them ends that.
If they are removed instead, nothing does. No answer is wrong.

**Cause.** A salvaged replica waits for the nodes that were active when its disk was written, and a node that is repairing ignores `--trust-disk`.

**Why YE1's fix stays.** Without it confirmed edits are lost, which is worse.

**Attempt.** Honouring `--trust-disk` during a repair, once all voters have reported, brought both cases back on real processes. It is not in the release: it also changes when a
repairing node may found a cluster, and neither the random tests nor another tester have tried it.

**Test.** `TestSalvagedReplicasDoNotWaitForRemovedNodesThatNeverStarted` is expected to fail.
