# EW14: a command lifted a note into the body

**Found by** the tester of writing.

**How it showed.** Enter in an empty note, or making its text a paragraph, left a reference to nothing.

**Cause.** Commands could lift a block out of a note.

**Fix.** A note is isolating, as a cell is.

**Cost.** None is known.

**Test.** `web/test/footnote-edits.test.ts`.
