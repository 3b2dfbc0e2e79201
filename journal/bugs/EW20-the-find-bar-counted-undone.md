# EW20: the find bar counted undone replacements

**Found by** the tester of writing.

**How it showed.** It still said "4 replaced" after Undo.

**Cause.** Only a key within the bar cleared the count.

**Fix.** The count shows only while the text is the one that the replacement made.

**Cost.** None is known.

**Test.** `web/test/footnote-edits.test.ts`.
