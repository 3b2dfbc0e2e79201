# RB3 to RB6: rests in footnotes and tables

**Found by** the tester who attacked the fixes of QV4, QQ4 and QQ5.

**RB3, fixed.** Ben moves a reference offline. Ann deletes, with one key, from before it to within its note. The note came back as ", page 12", without "Gibbon".
That came with the fix of QV4: `hasWords` counted the letters that Ann had joined to the body, so only the marker's own deletion was taken back. It now counts only hidden ones.
`TestANoteComesBackWithWordsThatWentInTheSameDeletion`.

The others are older, and came too late for an attempt. Their causes are from reading.

- **RB4.** Ben adds a paragraph just before a table, and Ann a first row. In about half of the merges there are two tables. Both insert at one place, and no mend orders that tie.
- **RB5.** Ann merges three cells of a column, Ben adds a row within them, and Ann undoes. The cells come back with spans of 4, 3 and 2. Ben's new span is on each marker of the
  merged cell, and the undo leaves it there.
- **RB6.** Ben moves a reference offline. Ann retypes its note and deletes the passage, a cut comes, Ben returns, and Ann undoes. Her words for the note end the body's paragraph. Not traced.
  With a note of one word, "Gibbon", her "Hume" landed inside the old word instead, as "GHumeibbon".

**Tests,** which are expected to fail: `TestANewParagraphPartsNoNewFirstRowFromItsTable` for RB4, and those marked RB5 and RB6 in `web/test/open-undos.test.ts`.
