# YF1 (open): damaged disks wait for good for nodes that never started

**Found by** a tester of the fix for [YE1](YE1-an-old-and-damaged-disk-revives-a-group.md), on real processes. That fix caused it.

**How it shows.** Two nodes are added and not started. A power cut then leaves two or three founders' logs short. The store waits for the two, and starting them ends that.
If they are removed instead, nothing does. No answer is wrong.

**Cause.** A salvaged replica waits for the nodes that were active when its disk was written, and a node that was repairing ignored `--trust-disk`.

**Why YE1's fix stays.** Without it confirmed edits are lost, which is worse.

**What is fixed.** `--trust-disk` ends the wait, once every voter has reported. An earlier attempt was left out because it also changed when a repairing node may
found a cluster; this one does not. Damage that is found after the start still voids the flag.

**Cost.** A damaged node that is started with the flag now begins a recovery, as any other does.

**What is open.** Without the flag the store still waits. No disk records whether a silent node ever ran, and to assume that it did not brings YE1 back.

**Tests.** `TestTrustedDisksThatAreDamagedWaitOnlyForMembers`. `TestSalvagedReplicasDoNotWaitForRemovedNodesThatNeverStarted` is still expected to fail.
