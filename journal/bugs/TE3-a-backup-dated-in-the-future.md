# TE3: one backup that was dated in the future stopped daily and weekly retention

**Found by** a developer, from a lead of a tester of the operator's tools.

**How it showed.** After one backup from a clock that was years ahead, `--keep 2 --keep-weekly 3` kept only the two newest, however many weeks passed.

**Cause.** A new backup must sort last, so it was named a millisecond after the one before. All later ones were thus of one day and one week.

**Fix.** Names are made as before, so that release 1.0 still finds the newest. A backup whose name is ahead gets an empty file beside it with its true
time, which pruning and the schedule go by.

**Test.** `TestRetentionGoesOnAfterABackupThatIsDatedInTheFuture`, in internal/repository.

**Cost.** One more file for each such backup. If that cannot be written, the backup counts as of the week in its name.
