# ER22: a restore brought back the highlight of a deleted thread

**Found by** the tester of reviewing in the editor.

**How it showed.** The words had a comment's mark, and no thread.

**Cause.** A version has the marks, and nobody asked for the threads.

**Fix.** A restore leaves such marks out, if the manuscript has ever had threads of its own.

**Cost.** None.

**Tests.** `TestARestoreLeavesOutTheHighlightOfADeletedThread` and `web/test/whole-things.test.ts`.
