# ER22: a restore brought back the highlight of a deleted thread

**Found by** the tester of reviewing in the editor.

**How it showed.** The words had a comment's mark, and no thread.

**Cause.** A version has the marks, and nobody asked for the threads.

**Fix.** A restore leaves such marks out, if the manuscript has ever had threads of its own.

**Cost.** None.

**Tests.** `TestARestoreLeavesOutTheHighlightOfADeletedThread` and `web/test/whole-things.test.ts`.

**The rest.** After [QG2](QG2-QG3-no-thread-was-taken-for-a-deleted-one.md), only naming a version noted a thread. Now the deletion itself is the fact. A cut of the comments notes
each thread that its log has deleted, and a restore also reads the log since the last cut. Laptops write nothing new. A cut of comments that has a deletion loads them once more,
and writes eight bytes for each thread, up to 2 MiB. `TestAnAutomaticVersionBringsBackNoHighlightOfADeletedThread`.
