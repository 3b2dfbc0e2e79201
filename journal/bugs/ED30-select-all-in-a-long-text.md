# ED30: the browser's own *Select all* selected nothing in a long manuscript

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** The selection stayed empty.

**Cause.** The text ended in a hidden fold.

**Fix.** The first and last paragraphs are always drawn.

**Test.** "the browser's own “Select all” selects a long manuscript" in `web/test/editor-faults.test.ts`.
