# BV7: a restored manuscript's text could outlive its deletion, as a base

**Found by** somebody attacking the fix for AU9.

**How it showed.** Found by reading. A manuscript's first base was stored just as the manuscript was deleted, and stayed for 30
days.

**Cause.** A writer is safe only because clearing moves the log that it appends to. Clearing skipped the log of bases if that was
empty. One of the two writers made up for that afterwards, and the other did not.

**Fix.** Clearing always writes to both logs, and the special case is gone.

**Test.** `TestAFirstBaseDoesNotOutliveADeletion`, in internal/versions.

**Cost.** Some 30 more bytes for each deleted name.
