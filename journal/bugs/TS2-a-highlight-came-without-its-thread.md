# TS2, the second: an import brought a highlight without its thread, and listed nothing

**Found by** a trial of branches made from copies.

**How it showed.** A book was copied, and the original got a comment. Its Delta was imported into the copy, which then had a highlight with no remarks.

**Cause.** Only a Word file holds what comments say. Other formats hold their marks, and the import never asked whether those had threads.

**Fix.** An import into an existing text lists each highlight that it adds, if the manuscript has no such thread. The mark stays: a program may keep its remarks elsewhere, or import them next.
One that makes a book, or replaces its text, lists none: it gives just what the file has. A first fix listed those too, and so told a migration from Yjs of a loss that it had not made.

**Cost.** An import that adds a highlight reads the comments.

**Test.** `TestAnImportListsAHighlightThatComesWithoutItsThread`.
