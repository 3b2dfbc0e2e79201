# EW10: a moved paragraph got an empty note

**Found by** the tester of writing.

**How it showed.** The real note stayed behind, numbered "?".

**Cause.** The selection ended just inside the note, so the clipboard had an empty copy, which took a new id with the reference.

**Fix.** An empty, open copy is no note. The real one follows its reference.

**Cost.** None is known.

**Test.** `web/test/footnote-edits.test.ts`.
