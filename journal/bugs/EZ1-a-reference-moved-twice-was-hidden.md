# EZ1: a reference moved twice was hidden

**Found by** the random histories of `web/test/suggestions.test.ts`.

**How it showed.** ProseMirror refused a node that had the mark `insertion` twice. A footnote's reference or an image with both is not shown.

**Cause.** Two moves by one author in one minute have different names, but read as equal marks.

**Fix.** The binding shows such a mark once.

**Cost.** None is known.

**Test.** `web/test/footnote-edits.test.ts`.
