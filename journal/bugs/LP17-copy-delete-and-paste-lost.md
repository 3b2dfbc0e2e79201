# LP17: copy, delete and paste lost a note

**Found by** the tester of the editor and its binding.

**How it showed.** The pasted reference had no note.

**Cause.** The deletion took the note, and the clipboard had only the reference.

**Fix.** An edit that would leave a reference bare puts its note back, as the page last saw it.

**Cost.** None is known.

**Test.** `web/test/footnote-edits.test.ts`, and law 6 in `web/test/laws.test.ts`.
