# RB3 to RB6: rests in footnotes and tables

**Found by** the tester who attacked the fixes of QV4, QQ4 and QQ5.

**RB3, fixed.** Ben moves a reference offline. Ann deletes, with one key, from before it to within its note. The note came back as ", page 12", without "Gibbon".
That came with the fix of QV4: `hasWords` counted the letters that Ann had joined to the body, so only the marker's own deletion was taken back. It now counts only hidden ones.
`TestANoteComesBackWithWordsThatWentInTheSameDeletion`.

The others are older.

- **RB4.** Ben adds a paragraph just before a table, and Ann a first row. In about half of the merges there are two tables. Both insert at one place, and no mend orders that tie.
- **RB5.** Ann merges three cells of a column, Ben adds a row within them, and Ann undoes. The cells come back with spans of 4, 3 and 2. Ben's new span is on each marker of the
  merged cell, and the undo leaves it there.
- **RB6.** Ben moves a reference offline. Ann retypes its note and deletes the passage, a cut comes, Ben returns, and Ann undoes. Her words for the note end the body's paragraph. Not traced.
  With a note of one word, "Gibbon", her "Hume" landed inside the old word instead, as "GHumeibbon".

**RB4's fix.** It is a tie like that of a paragraph and a heading, so the later laptop moves the paragraph before the row (`strayBeforeTable`). It costs one move for each such tie.
`TestANewParagraphPartsNoNewFirstRowFromItsTable`.

**RB5's fix.** Spans were counted again after an undo, but only for cells that had been in their rows before it, and by the rows as they had been. A cell that has been split off with a span is now counted too,
and no cell reaches into a row to which the step has given its own for that column. (A first fix stopped at any such cell, and so shortened sound spans in tables whose ids are not their columns'. `make suggestions` showed that.) Ben's row stays under the first cell, which then spans two. The test is in `web/test/open-undos.test.ts`.

**RB6** is open. Its test there is expected to fail.
