# LP16: a deletion across paragraphs destroyed a note

**Found by** the tester of the editor and its binding.

**How it showed.** The note between two paragraphs went, though its reference stayed.

**Cause.** A note is a block of the body, and was deleted as any other.

**Fix.** An edit that would leave a reference bare puts its note back, as the page last saw it. After a cut the note is on the clipboard, so the
writer is told instead.

**Cost.** Selecting a note and deleting it no longer removes it.

**Test.** `web/test/footnote-edits.test.ts`.
