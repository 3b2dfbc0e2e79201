# RF1: restoring one change tears a quoted table (open)

**Found by** the tester of the clients. Release 1.2 has it too.

**How it shows.** After a version is named, a figure is mistyped, and its table is put in a quotation. Restoring that figure's change makes three tables of the one.

**Cause.** `versions/ties.go` knew a cell by its table, row and column, and not by the containers above the table. So nothing tied the cells together, and the restore put back one marker's old path.

**A fix was built, and taken out** (fb57da8f). If a table's path differed between the two readings, all of its markers were tied, so restoring any change put the whole table back in its old container.
Of 18,472 single restores in 1,500 random tables, none tore its table. But the rows and paragraphs that the table had gained were in that group too, so restoring one figure
deleted a co-editor's new row. A torn table loses no words. The next thing to try is to give restored markers the table's present path.

**Test.** `TestRestoringOneChangeKeepsAQuotedTableWhole`, which is expected to fail.
