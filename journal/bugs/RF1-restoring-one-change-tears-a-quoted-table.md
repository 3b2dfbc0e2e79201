# RF1: restoring one change tore a quoted table

**Found by** the tester of the clients. Release 1.2 has it too.

**How it showed.** After a version was named, a figure was mistyped, and its table was put in a quotation. Restoring that figure's change made three tables of the one.

**Cause.** `versions/ties.go` knew a cell by its table, row and column, and not by the containers above the table. So nothing tied the cells together, and the restore put back one marker's old path.

**A fix was built, and taken out** (fb57da8f). If a table's path differed between the two readings, all of its markers were tied, so restoring any change put the whole table back in its old container.
Of 18,472 single restores in 1,500 random tables, none tore its table. But the rows and paragraphs that the table had gained were in that group too, so restoring one figure
deleted a co-editor's new row. A torn table loses no words.

**Fix.** A partial restore is mended as a merge is: all of a table goes in the containers that its end marker is in. So restoring the figure leaves the quotation. The cells whose words are the same
are one group, and restoring that takes the table out, with any new rows.

**Test.** `TestRestoringOneChangeKeepsAQuotedTableWhole`, and `TestRestoringOneWritersChangeToATableLeavesTheOthers`.
