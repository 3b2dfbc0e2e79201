# OP2: a copy from a backup had a stale past

**Found by** the tester of the operator's tools.

**How it showed.** After `stet copy --backup`, `--at` gave a superseded draft for all the time since the last edit.

**Cause.** The newest stretch of the past is no version, and the copy has only the versions.

**Fix.** The copy gets one more, of the original's last text, which lasts until the backup's time.

**Cost.** One version.

**Test.** `TestACopyFromABackupHasThePastUpToTheBackup`.
