# EW18: a join across a note stranded a co-editor's word

**Found by** the tester of writing.

**How it showed.** A word that was typed offline at the later paragraph's start became a paragraph of its own.

**Cause.** One edit deleted the break and moved the note. A note from a file has no end marker, so its move took along the deleted break and what
followed that. With a note made in the editor it did not show.

**Fix.** The note is moved first, and the break is deleted by a second edit, in the same step to undo.

**Cost.** None is known.

**Test.** `web/test/footnote-edits.test.ts`.
