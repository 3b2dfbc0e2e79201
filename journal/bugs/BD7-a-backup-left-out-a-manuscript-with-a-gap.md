# BD7: a backup could not restore any of a manuscript with a gap

**Found by** somebody attacking the fix for SU1.

**How it showed.** One edit of a book was unreadable. A backup reported that, and a restore from it lacked the whole book.

**Cause.** SU1's fix made the backup take the sound file as a damaged one, as raw bytes, which a restore skips.

**Fix.** The backup takes what there is. `Check` finds the gap in the backup's own settings, and still reports it.

**Test.** `TestABackupHasWhatIsLeftOfAManuscriptWithAGap`.

**Cost.** None.
