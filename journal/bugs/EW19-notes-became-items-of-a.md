# EW19: notes became items of a list

**Found by** the tester of writing.

**How it showed.** Numbering paragraphs numbered their notes too.

**Cause.** A note is a block, and was wrapped as any other.

**Fix.** That of [EW11](EW11-a-note-strayed-into-another.md): the notes go below the list.

**Cost.** None is known.

**Test.** `web/test/footnote-edits.test.ts`.
