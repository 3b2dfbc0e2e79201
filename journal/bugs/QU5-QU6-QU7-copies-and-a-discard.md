# QU5, QU6, QU7: two copies and a discard

**Found by** a tester of the fixes to files. The first two came from putting a copy's [text before its comments](QH7-QH8-QH9-KN128-calls-of-two-commits.md).

**How it showed.** A book was copied while empty, and again once written, and the copy had no threads. The repeat of a finished copy got 409 once its original had been made anew. A discard brought back a deleted thread's highlight.

**Cause.** The empty copy's receipt passed for the second's. The repeat compared its receipt with the present original. A discard read its version by another path than a restore.

**Fix.** A receipt says whether the copy had text. A copy is finished if both of its own receipts agree. A discard reads its version as a restore does.

**Cost.** A discard reads the comments, unless the book is too heavy to load.

**Tests.** The last three of `internal/api/crossed_calls_test.go`.
