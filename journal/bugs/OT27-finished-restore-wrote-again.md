# OT27: a finished restore said to empty the stores

**Found by** the tester of the operator's tools.

**How it showed.** Repeating it on a cluster in use failed, with that advice.

**Cause.** It repeated its appends to logs that had been trimmed since.

**Fix.** It writes nothing but new revocations.

**Cost.** None.

**Test.** `TestARestoreThatHasFinishedWritesNothingMore`.
