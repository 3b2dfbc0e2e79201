# KN3: a reader destroyed the last copy of saved text

**Found by** 1.0's developers, whose notes admitted it. The outside review of 1.0 showed it with a test.

**How it showed.** After a restore, a reader's laptop took the older log, and a chapter vanished from its disk.

**Cause.** Only a laptop with an outbox compared the new log with what it had read.

**Fix.** Any laptop that takes a log which lacks what it has read keeps a copy and gives a notice, unless the two read alike.

**Tests.** `restore_test.go` in `internal/backup`, and the random restores, where each letter that a reader stops showing must be
in its copy.

**Cost.** A reader who returns before the writers gets a notice, though the text comes back later.
