# LP13: a new first column tore at a new row

**Found by** the tester of the editor and its binding.

**How it showed.** Ann added a row while Ben added a first column. His cell became a row of its own.

**Cause.** A cell's place was only its position in the text, though its path names its row and column.

**Fix.** The laptop that syncs later moves cells back to the row and column that they name. See [mending what a merge
breaks](../mending-after-a-merge.md).

**Cost.** None is known.

**Test.** Law 5 in `web/test/laws.test.ts`.
