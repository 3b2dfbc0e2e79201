# QQ12, QQ13: what the mends of tables and notes leave

**QQ12** was found while QQ3 was fixed. A header row and a quotation both rewrite a marker's `in`, which is one mark, so the later write wins whole.
The later laptop now merges the two from the path before (`lookAtPaths`), if one side has changed only what is around the table and the other only what is within it. Two changes to the same part are
a real conflict, and one holds. It costs a reading of both sides when two writers reshape tables at once. `TestAHeaderRowAndAQuotationBothHold`.

**QQ13** is open. It was found by the tester who attacked the fix of QQ2. A move saves a reference, and the mend brings back its note. Undoing the move deletes the
reference again, but nothing records that the note came back for it. No words are lost. No fix was built. The marked test is in `web/test/open-notes.test.ts`.
