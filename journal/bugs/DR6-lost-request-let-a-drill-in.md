# DR6: one lost request let a drill take the archive

**Found by** the reviewer of outside services.

**How it showed.** The running cluster missed the knock, and was stopped.

**Cause.** Five seconds of silence counted as the old cluster's death, and `--replace-archive` did not ask at all.

**Fix.** Only `stet restore --take-over` lets a restored store write to an existing archive. That lapses if any generation is begun, or any manifest written, after the restore read it. See [one writer](../one-writer.md).

**Cost.** One more flag in a real restore, which no longer waits 5 s.

**Test.** `TestADrillIsRefusedTheArchiveOfAnIdleCluster`, `TestOfTwoRestoredStoresOnlyTheFirstTakesOver`, `TestAnArchiveFromTheCommandLine`.
