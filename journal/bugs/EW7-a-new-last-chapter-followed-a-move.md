# EW7. A chapter or row that is added at the end follows a co-editor's move of the last one

**Found by** the tester of writing in the editor, in Chromium.

**How it showed.** Ben, offline, added chapter Five. Ann moved Four up. The book read One, Two, Four, Five, Three.

**Cause.** A move takes the gap after its passage, with all that is put there.

**Fix.** The mend that leaves a new paragraph behind moved words also leaves a new *peer* behind moved blocks: a heading that is no deeper than their first, or the next row or cell (`startsPeer`). It has the gaps of [BE4](../mending-ties.md#what-is-left-be4).

**Tests.** `TestNewBlocksStayInTheirChapters`, and `web/test/chapter-ends.test.ts`.
