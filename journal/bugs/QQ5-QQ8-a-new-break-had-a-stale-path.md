# QQ5, QQ8: a new break had a stale path

**Found by** the tester of the clients.

**How it showed.** Ben pressed Enter in a cell. If Ann made it a header or merged it, his line became a column. If she moved its words into the body, a mend
carried the rest of that paragraph into the table.

**Cause.** His marker named the cell as he saw it, and the mends trusted that.

**Fix.** A new break takes the cell or note of [the text that it follows or splits](../mending-after-a-merge.md), after a merge, a paste, an undo or a redo. If
its cell has gone, it goes after the block that it followed. No piece without an end marker is moved to a table. It is still open for a laptop that finds its
own edits in a snapshot.

**What failed.** An undo that hides the letter before a break could put a paragraph of the body into an imported note. Requiring that letter to show
tore a table in `table-undo.test.ts`, so it is required only after a note.

**Cost.** A break that crosses a move or a change of containers costs a copy of the text. With tables or inline nodes, it costs two, and four readings.

**Test.** `internal/replica/tables_test.go` and `web/test/table-undo.test.ts`.

**What the fix broke ([RC7](RC7-a-rejected-move-leaves-a-paragraph-in-a-cell.md), open).** The tester who attacked it had Ben press Enter offline in a passage that Ann suggests moving into a cell. His break now takes the cell's path,
and *Reject all* moves it back with that, as a table of one cell. 12 of 200 such random histories went wrong that were right before. An undo rejoins the break, but a verdict does not,
and no small mend was found. The fix stays, since without it the table is torn for every such move that is made for good, and for as long as a suggested one is open.
