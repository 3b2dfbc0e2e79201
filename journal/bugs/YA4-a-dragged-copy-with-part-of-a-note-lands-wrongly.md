# YA4: a dragged copy that reaches into a footnote lands in the wrong place

**Found by** a tester of the fixes, in Chromium with a real server. [UE1](UE1-moved-footnotes-became-body-text.md)'s fix caused it.

**How it shows.** Ctrl is pressed after the mouse button, so a drag becomes a copy. A passage that starts at a note's first word lands before the paragraph that it is dropped in. One that ends inside a note splits that paragraph.
No words are lost, and copying and pasting is exact.

**Cause.** `withNeededNotes` takes the drag for a move, and closes the note, as in [XC3](XC3-a-moved-note-lands-in-the-wrong-place.md). `separateCopies` then makes body text of it, but it has been fitted in as a closed block.

**Tried,** in Chromium: taking every drag for a copy. These cases are then exact. But a note at the edge of a moved passage becomes body text again, and the test of UE1 fails. That is worse, so it was not kept.

**Test.** "a drag that ends inside a footnote and turns into a copy splits no paragraph", in web/test/editing.test.ts, is expected to fail.

**Since closed.** See [moving footnotes](../moving-footnotes.md).
