# OT1: a drill replaced the real archive

**Found by** the tester of the operator's tools.

**How it showed.** `--replace-archive` in a drill stopped the running cluster.

**Cause.** Five seconds of silence counted as the old cluster's death, and `--replace-archive` did not ask at all.

**Fix.** Only `stet restore --take-over` lets a restored store write to an existing archive. That lapses if any generation is begun, or any manifest written, after the restore read it. See [one writer](../one-writer.md).

**Cost.** One more flag in a real restore, which no longer waits 5 s.

**Test.** `TestADrillIsRefusedTheArchiveOfAnIdleCluster`, `TestOfTwoRestoredStoresOnlyTheFirstTakesOver`, `TestAnArchiveFromTheCommandLine`.
