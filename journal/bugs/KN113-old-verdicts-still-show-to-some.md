# KN113: old verdicts still show to some

**Found by** a reading of the documents.

**How it showed.** Text that a verdict of 1.0 or 1.1 dropped is in `text()` until some writer has synced.

**Cause.** A reader lays Hides of its own over such text, and takes them away before each cut. Commenters, laptops with expiring pins and writers that
have yet to sync do not.

**Fix.** None for those. Giving them the same Hides was weighed but not built: their unsent edits would lie on Hides that are never sent, and a
commenter may send none.

**Cost.** None.

**Test.** `internal/replica/old_verdicts_open_test.go`, marked as expected to fail.
