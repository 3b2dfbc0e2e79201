# UA2: a table stayed with its number

**Found by** a tester of the fixes to imports, on real processes.

**How it showed.** A file reordered like tables under "Table 1" to "Table 3", or cut one and added one, and renumbered them. Ben's offline edit, his comment and once his saved change landed in the table that now had his number.

**Cause.** The fix of [TS2](TS2-two-like-tables-were-confused.md) distrusted numbered headings only if the number of tables had changed.

**Fix.** It also does if a table's whole text is now elsewhere. The table follows its text, as before that fix, and is in doubt.

**Test.** `TestLikeTablesAreToldApart`, in convert.

**Cost.** A merge with a change in such a table is refused.

**Still open.** A file that changes cells in place, so that "Week 2" reads just as "Week 1" did, is the very file that renumbers them. An offline edit or a comment then goes to the wrong table,
which the fix of TS2 had put right. Any heading with a digit counts as numbered. No comparison can tell, as `TestANumberedTableThatNowReadsAsAnotherDidIsToldFromOneRenumbered` shows.

**Attacked.** In one process, of 3,000 random files that change, add, cut and swap like tables, some 600 had headings such as "Table 1". With this fix and UA1's, 17 wrong merges of those are now refused, and so are 49 right ones.
One that was right is wrong, and 30 are wrong as before; some of these have equal tables, which nothing tells apart. A renumbered table with a changed cell is not recognised ([UH3](UH3-a-changed-table-stayed-with-its-number.md)).
