# TO6: repeated backups pushed out the daily ones

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A job with `--every 24h --keep 3` had its output on a full disk, or could not delete one old file. It backed up and
pruned every minute, and after three minutes the backups of the days before were gone.

**Cause.** `--keep` counted files, so any repeat took the place of a day. [LI2](LI2-a-failed-confirmation-pushed-out-backups.md) had removed only one reason
for repeats. A supervisor that restarts the command is another, which the command cannot prevent.

**Fix.** `Prune` also keeps the newest backup of each of `--keep` periods, so repeats within a period push out nothing more, whatever their reason.
It goes on past a file that it cannot delete. And a schedule does not repeat a backup if only the pruning or the summary has failed.

**Tests.** `TestABackupThatIsRepeatedInALoopLeavesTheDailyOnes` and `TestAScheduleDoesNotRepeatABackupThatIsComplete`, in cmd/stet;
`TestAnHourlyScheduleKeepsItsHoursThroughRepeatsAndABackupThatCannotBeDeleted`, in internal/repository.

**Cost.** Without `--every` the period is a day. A series that another scheduler runs more often keeps up to twice as many backups, and repeats can
still push out its hourly ones.

**Attacked.** On real processes. Both of the first cases pass. Eight repeats in a row left the earlier days' and weeks' backups, and a schedule with a full output still pruned.
An encrypted series kept the backup from before each of two losses. The fix caused one fault: after a backup that is dated far ahead, all later ones fall in one period, so those from before it stay until that date (TQ4).
