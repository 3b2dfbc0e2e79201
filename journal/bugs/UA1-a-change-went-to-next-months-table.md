# UA1: a change went to next month's table

**Found by** a tester of the fixes to imports, on real processes.

**How it showed.** A file changed May's table, and added one for June that read as May's had. Ben's saved change, offline edit and comment in May went to June.

**Cause.** The fix of [TS2](TS2-two-like-tables-were-confused.md) counted a heading's tables up to the next paired block. June's heading was new, so May seemed to have two, and text alone decided.

**Fix.** Of several tables after a heading, those under a later heading do not count.

**Test.** `TestLikeTablesAreToldApart`, in convert.

**Cost.** That merge is refused. If a file instead puts a like table under the old heading, and the old table under a new one, an offline edit or a comment stays with the heading.

**Attacked.** On real processes the case is fixed, but only if the table stands directly under a heading ([UH2](UH2-next-months-table-after-a-sentence.md)).
The fix caused [UH3](UH3-a-changed-table-stayed-with-its-number.md): a table that is renumbered and has a cell changed now stays with its number, and takes a saved change with it.
