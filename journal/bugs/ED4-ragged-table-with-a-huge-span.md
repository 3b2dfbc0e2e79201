# ED4: opening a ragged table with a huge span erased the manuscript

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** A cell with `colspan: 2e9` made `TableMap` throw, and ED2 did the rest.

**Cause.** `repairTable` left spans unclamped when it left a table ragged.

**Fix.** It always clamps them. Spans of 1,000 could still make a billion places or a million `<col>` elements, so such a table is shown
without spans. Splitting it into rows with their spans was tried first, and ran out of memory.

**Test.** "opening a manuscript with a ragged table…" in `web/test/editor-faults.test.ts`; "a table whose spans…" in `unruly.test.ts`.
