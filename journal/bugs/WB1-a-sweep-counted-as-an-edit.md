# WB1: the editor's deletion of hidden words counted as a co-editor's edit

**Found by** a tester of the clients, on real processes.

**How it showed.** A suggestion was accepted, and the book exported. The open editor later deleted the hidden words, as it does by itself. A file that changed the words beside them was refused.
If it deleted words that read as the hidden ones, the import succeeded without deleting them, and listed nothing.

**Cause.** A merge left out only what had been hidden since the export. So deleting what was hidden before was a change, which conflicted with the file's, or passed for the same.

**Fix.** The merge compares the texts as they show, and puts the hidden words back afterwards. That needs no comparison to find what was hidden when.

**Test.** `TestDeletingHiddenWordsIsNoChangeToAnImport` and `TestAnImportKeepsWordsThatShowAgainSinceItsExport`, in internal/api.

**Cost.** Hidden words that somebody has kept since the export count as newly typed, so a file's change just beside them is refused.

**Attacked.** 200 random merges around hidden words, in four formats on real processes, lost no word. About as many were refused as before, though not the same ones.
But where a verdict had lapsed at the export, and the file took out what had made it lapse, the merge deleted the words under it (XD1). This fix caused that.
