# QD11: an undo tore a table

**Found by** a tester of the fixes to editing.

**How it showed.** Ann moved a row, Ben moved a column, and Ann undid. Her row was split in two, or its figures were under the wrong headings.

**Cause.** An undo cancels its own moves and knows nothing of later ones. Tables were mended only after a merge.

**Fix.** An undo or a redo that touches a table's blocks ends with the same mend, as part of its step.

**Cost.** Such an undo reads the book twice.

**Test.** `web/test/table-undo.test.ts`.
