# KN113: old verdicts still show to some

**Found by** a reading of the documents.

**How it showed.** Text that a verdict of 1.0 or 1.1 dropped is in `text()` until some writer has synced.

**Cause.** A reader lays Hides of its own over such text, and takes them away before each cut. Commenters, laptops with expiring pins and writers that
have yet to sync do not.

**Fix.** Every laptop lays those Hides, in the name of another replica, so its own edits neither count them nor undo them. It takes them away before each cut and each echo, by
rebuilding its text from the log and the outbox. An edit that lay on them is as valid without them.

**Cost.** Until a writer has synced, each comment rebuilds the commenter's text once.

**Still open** beyond 50,000 passages, since each takes an edit.

**Tests.** `internal/replica/laid_hides_test.go`.
