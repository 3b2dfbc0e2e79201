# XD4: a merge was refused because of a table that was not at all alike

**Found by** a tester of [UH3](UH3-a-changed-table-stayed-with-its-number.md)'s fix, on real processes. That fix caused it.

**How it showed.** A file added eight rows to "Table 1", and changed a small "Table 2" that had no word in common with it. With a saved change in Table 1, the merge was refused.

**Cause.** Any table that was as close in content as the partner contested a pair. A small one always is, if the partner has grown by more than both their sizes.

**Fix.** Only a like table contests a pair. Of about 1,200 random merges of this kind, the 380 that were refused are right again. None of the other random merges became wrong.

**Test.** `TestAnUnlikeTableLeavesNoDoubt`, in internal/convert.

**Cost.** None.
