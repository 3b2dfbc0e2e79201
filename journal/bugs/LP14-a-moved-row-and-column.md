# LP14: a moved row and column lost a cell

**Found by** the tester of the editor and its binding.

**How it showed.** Ann moved a row while Ben moved a column to the front. A figure left its row.

**Cause.** A cell's place was only its position in the text, though its path names its row and column.

**Fix.** The laptop that syncs later moves cells back to the row and column that they name. See [mending what a merge
breaks](../mending-after-a-merge.md).

**Cost.** None is known.

**Test.** Law 5 in `web/test/laws.test.ts`.
