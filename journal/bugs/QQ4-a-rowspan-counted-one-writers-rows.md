# QQ4: a rowspan counted one writer's rows

**Found by** the tester of the clients.

**How it showed.** Two writers each added or deleted a row beside a merged cell. The figures of another row slid under other headings.

**Cause.** The span is one number, and the last writer's wins.

**Fix.** The later laptop counts the rows that the cell reaches into on either side, up to one that still has a cell there. So does an undo that leaves the
number as it was.

**Cost.** A copy and three readings of the text, when a rowspan crosses a change to rows.

**Test.** `internal/replica/tables_test.go` and `web/test/table-undo.test.ts`.
