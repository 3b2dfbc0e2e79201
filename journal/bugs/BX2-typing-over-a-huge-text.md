# BX2: typing over a huge formatted text could not be undone

**Found by** somebody attacking the fix for AD4.

**How it showed.** Two quick keys replaced a text of over 4 MiB with over 10,000 marks. Undo took back one key, and had nothing more.

**Cause.** [AD4](AD4-burst-of-nested-comments.md)'s fix counted the marks of deleted text too, so the second key began a new step. Only the newest step may be that large.

**Fix.** It counts only marks that the step sets on text that is there.

**Test.** `TestTypingOverAHugeFormattedTextIsUndoneInOneStep` in `delta`.

**Cost.** None.
