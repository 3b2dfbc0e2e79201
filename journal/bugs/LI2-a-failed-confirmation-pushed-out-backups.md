# LI2: a schedule whose confirmation failed made a new backup each minute

**Found by** the outside reviewer of 1.0's files, versions and backups, among the smaller things.

**How it showed.** Found by reading. Those backups were not pruned at the time, but counted for `--keep` later, and pushed out the
daily ones.

**Cause.** `backupJob.repeat` began again after any failure.

**Fix.** It repeats only the confirmation, until that succeeds or another backup has begun.

**Test.** `TestAScheduleRepeatsAFailedConfirmationAndNotTheBackup`, in cmd/stet.

**Cost.** None.
