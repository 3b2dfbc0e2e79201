# QI7: a new row defeated a verdict

**Found by** a tester of the clients.

**How it showed.** A column's deletion was suggested, and a row added. Accept all left a blank column.

**Cause.** The new row's cell was no part of the suggestion.

**Fix.** A verdict that drops a column drops its blank cells too. Copying the suggestion to the new cell was weighed, but would miss rows that are
added offline.

**Cost.** If somebody has written in that cell, the column stays.

**Test.** `web/test/suggested-tables.test.ts`.

**What failed.** Leaving out only tables with a `colspan` cured the case of a `rowspan` in another column. But accepting a merge of two blank cells
then dropped their whole column, so it was undone.

**Tables with merged cells** were left out whole at first. Now only the columns are that a merge or a split can have dropped cells from: one with a span of its own, and those whose dropped cells follow a `colspan` in its row.
So a deleted column just to the right of a `colspan` still stays in a later row, blank. The same file has the tests, with both ways of merging blank cells.
