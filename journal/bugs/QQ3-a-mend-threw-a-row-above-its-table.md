# QQ3: a mend threw a row above its table

**Found by** the tester of the clients.

**How it showed.** Ann put a table in a quotation while Ben added a row. His row became a table of its own, above the header.

**Cause.** His markers lacked the quotation, so the table was in three pieces. The mend moved the first to the last, past his.

**Fix.** Before anything is moved, each block of a table gets the containers that its end marker is in. An undo and a redo do the same.

**Cost.** One more reading of the book, if a path was stale.

**Test.** `internal/replica/tables_test.go`.
