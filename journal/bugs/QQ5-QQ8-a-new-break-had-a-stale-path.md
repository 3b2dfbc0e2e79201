# QQ5, QQ8: a new break had a stale path

**Found by** the tester of the clients.

**How it showed.** Ben pressed Enter in a cell. If Ann made it a header or merged it, his line became a column. If she moved its words into the body, a mend
carried the rest of that paragraph into the table.

**Cause.** His marker named the cell as he saw it, and the mends trusted that.

**Still open**, but for the moving of body text. The following passed its tests, too late to be attacked, and is not merged.

**Fix.** A new break takes the cell or note of [the text that it follows or splits](../mending-after-a-merge.md), after a merge, a paste, an undo or a redo. If
its cell has gone, it goes after the block that it followed. No piece without an end marker is moved to a table. It is still open for a laptop that finds its
own edits in a snapshot.

**Cost.** A break that crosses a move or a change of containers costs a copy of the text. With tables or inline nodes, it costs two, and four readings.

**Test.** `internal/replica/tables_test.go` and `web/test/table-undo.test.ts`.
