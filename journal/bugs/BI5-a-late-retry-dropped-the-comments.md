# BI5: a late retry dropped a Word file's comments, and answered 200

**Found by** somebody attacking the fix for AU3.

**How it showed.** An import that changed only comments failed. After 128 laptops had left the manuscript, a retry stored nothing.

**Cause.** The note about comments was written before they were stored, and an attempt that the ledger has forgotten counts as
made.

**Fix.** The note is written after they are stored, and it alone decides.

**Test.** `TestCommentsArriveLongAfterAnAttemptHasFailed`.

**Cost.** One more small write for an import that has comments.
