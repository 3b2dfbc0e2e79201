# LP12: a moved column misfiled a new row

**Found by** the tester of the editor and its binding.

**How it showed.** Ann moved a column while Ben added a row. His figures stood under the wrong headings.

**Cause.** A cell's place was only its position in the text, though its path names its row and column.

**Fix.** The laptop that syncs later moves cells back to the row and column that they name. See [mending what a merge
breaks](../mending-after-a-merge.md).

**Cost.** Two readings of the book, if both sides have reshaped a table, moved text or given verdicts.

**Test.** `internal/replica/crossed_test.go`, and law 5 in `web/test/laws.test.ts`.
