# FS1: a large library stalled healthy disks

**Found by** the run of release 1.4 at full size, and then shown on three nodes by the tester of the cluster's limits. It is one cause of SD1.

**How it showed.** With 1.2 GB on each node and syncs of 10 ms, scattered edits stopped all bulk writes for seconds. Partitions changed hands 24 to 42 times in 100 s.

**Cause.** Each flush was cut at every untouched table, and Pebble syncs its files one by one. So a flush made a hundred files, and more as the library grew.

**Fix.** [A middle level](../a-middle-level.md), which also has the cost. A flush makes about a dozen files.

**Tests.** `TestAFlushOfScatteredDeletionsMakesFewFiles`, `TestOneSweepErasesThoughWritesGoOn`, `TestSweepsThatTakeUpToAThirdOfTheTimeEraseInTime`.
