# QK6: a moved table left a cell

**Found by** a tester of the fixes to the API.

**How it showed.** Ann moved a column to the front, and Ben moved the table. Her header cell stayed behind, as a table of its own.

**Cause.** What is put at a table's very start lies outside the range that a co-editor moves.

**Fix.** The later laptop brings cells that a merge has parted from their table's end marker back to it.

**Cost.** One reading of the book for each such piece.

**Test.** `internal/replica/tables_test.go`.
