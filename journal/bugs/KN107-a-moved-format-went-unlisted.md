# KN107: a moved format went unlisted

**Found by** a reading of the journal.

**How it showed.** "While you were away" missed a format that was changed in a moved passage.

**Cause.** Formats were read from the patch, in which a move is a deletion and an insertion.

**Fix.** Each character's marks are compared by a fingerprint. The rest of KN107 is open. The earlier writer is told of no bad merge, since the log
does not say what the later had seen.

**Cost.** One more pass over the book for each change that a writer misses.

**Test.** `web/internal/away/doubled_test.go`.
