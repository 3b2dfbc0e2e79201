# FI19 (AU12): an old export refilled a manuscript that had been emptied or deleted

**Found by** 1.0's developers, whose notes admitted it. The outside reviewer of 1.0's files, versions and backups showed it with a test.

**How it showed.** The unchanged file got 200, and its text was back.

**Cause.** A blank manuscript took any file before its version was looked at, and a deleted one was made again first.

**Fix.** Only a name that never had text takes a file from elsewhere. Any other merges or answers 412, and a deleted one is not
made.

**Test.** `TestAnOldExportDoesNotRefillAManuscriptThatWasEmptied`, `TestAnOldFileUndoesNoDeletion`.

**Cost.** Putting an export under a name that was used before needs `--base '*'`.
