# PR2: Delete row took another row

**Found by** a tester of the editor.

**How it showed.** Ann selected Bob's row, and Ben moved it up. Delete row deleted Ada's.

**Cause.** A selection of cells was mapped through steps that replace the rows, and became a cursor in another cell.

**Fix.** Each cell is followed by its markers. If the cells are no longer a rectangle, one that is made only of them stays selected. If none is left,
the cursor leaves the table.

**Cost.** For each change by a co-editor, a look-up for each selected cell. It was not measured.

**Test.** `web/test/selections.test.ts`.
