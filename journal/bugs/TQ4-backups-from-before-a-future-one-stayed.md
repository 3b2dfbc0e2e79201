# TQ4: the backups from before one that was dated far ahead were never deleted

**Found by** a tester of the fix for [TO6](TO6-repeated-backups-pushed-out-the-daily-ones.md), on real processes. That fix caused it.

**How it showed.** One backup was dated a year ahead. Eight periods later, `--keep 3` still kept the two from before it, and any erased text in them.

**Cause.** Each later backup was named a millisecond after the last, so all fell in one period, and the earlier periods never grew old.

**Fix.** That for [TE3](TE3-a-backup-dated-in-the-future.md), which was made meanwhile: pruning goes by each backup's true time. It has no further cost.

**Test.** `TestBackupsFromBeforeOneThatIsDatedInTheFutureAreDeletedInTime`, in internal/repository.
