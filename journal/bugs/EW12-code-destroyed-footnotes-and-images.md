# EW12: code destroyed footnotes and images

**Found by** the tester of writing.

**How it showed.** A paragraph that became code, or was joined to some, lost them in silence.

**Cause.** ProseMirror deletes the inline nodes that code cannot hold.

**Fix.** Such a command is refused, with a notice.

**Cost.** None is known.

**Test.** `web/test/footnote-edits.test.ts`.
