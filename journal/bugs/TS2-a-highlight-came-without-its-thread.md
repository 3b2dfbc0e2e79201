# TS2, the second: an import brought a highlight without its thread, and listed nothing

**Found by** a trial of branches made from copies.

**How it showed.** A book was copied, and the original got a comment. Its Delta was imported into the copy, which then had a highlight with no remarks.

**Cause.** Only a Word file holds what comments say. Other formats hold their marks, and the import never asked whether those had threads.

**Fix.** It lists each highlight that it adds, if the manuscript has no such thread. The mark stays: a program may keep its remarks elsewhere, or import them next.

**Cost.** An import that adds a highlight reads the comments.

**Test.** `TestAnImportListsAHighlightThatComesWithoutItsThread`.
