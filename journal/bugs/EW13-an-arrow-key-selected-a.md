# EW13: an arrow key selected a reference

**Found by** the tester of writing.

**How it showed.** The next letter then replaced it, and its note went too.

**Cause.** The reference was a selectable node.

**Fix.** It is not.

**Cost.** None is known.

**Test.** `web/test/footnote-edits.test.ts`.
