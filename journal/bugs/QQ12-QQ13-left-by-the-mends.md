# QQ12, QQ13: what the mends of tables and notes leave (open)

**QQ12** was found while QQ3 was fixed. A header row and a quotation both rewrite a marker's `in`, which is one mark, so the later write wins whole.
A mend could merge the two paths step by step. None was built. The marked test is in `internal/replica/tables_test.go`.

**QQ13** was found by the tester who attacked the fix of QQ2. A move saves a reference, and the mend brings back its note. Undoing the move deletes the
reference again, but nothing records that the note came back for it. No words are lost. No fix was built. The marked test is in `web/test/open-notes.test.ts`.
