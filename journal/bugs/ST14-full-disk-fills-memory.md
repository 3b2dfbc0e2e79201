# ST14: a node with a full disk filled its memory

**Found by** the outside reviewer of 1.0's store.

**How it showed.** Its heap grew while nothing was being saved.

**Cause.** It kept starting copies, whose first chunks waited for the disk.

**Fix.** While a lane's disk is stalled, its replicas take no entries and start no copy.

**Test.** `TestAFullDiskDoesNotFillTheMemory`.
