# OQ9: quiet books lost their past in a restore

**Found by** the tester of the operator's tools.

**How it showed.** A book was finished before history was turned on. `--at` had it until a restore, and then answered 404.

**Cause.** A backup had a book's dates only if history was on at the last write to its file.

**Fix.** A backup always has them.

**Cost.** About 50 bytes and the name, for each manuscript in a backup.

**Test.** `TestABookThatWasQuietBeforeHistoryWasKeptHasItsPastAfterARestore`.
