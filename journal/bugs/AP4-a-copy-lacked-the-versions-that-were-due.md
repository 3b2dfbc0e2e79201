# AP4, OQ4: a copy out of a backup lacked the versions that were due

**Found by** the tester of the API, and by the tester of the operator's tools.

**How it showed.** A writer deletes a chapter, a backup runs before the next cut, and the book is erased. `stet copy --backup` brings it back, but no version has the chapter. A restore of the same backup has one.

**Cause.** The versions of large deletions and of hours are made from the log, at a cut or a listing. The copy took the stored versions, and dropped the log.

**Fix.** `versionsIn` first makes them, with the cut's own `KeepAllMoments` and `KeepHours`, on the backup's log in memory. That runs in the copy's slot, since it loads the text.

**Cost.** The copy does a cut's work on versions. Their 30 days start at the copy.

**Test.** `TestACopyOutOfABackupHasTheVersionsThatWereDue`.
