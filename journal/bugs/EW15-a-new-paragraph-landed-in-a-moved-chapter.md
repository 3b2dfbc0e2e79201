# EW15. A paragraph at a chapter's end lands in another chapter, which a co-editor has moved there

**Found by** the tester of writing in the editor, in Chromium.

**How it showed.** Ben, offline, added a paragraph to Three. Ann moved Two below Three. In 6 runs of 7 his paragraph ended Two.

**Cause.** Both go after the same character, so stamps decide.

**Fix.** [Ties are mended](../mending-ties.md) for blocks as for words: those that start one side's text move back past the other side's headings of a higher level (`strayBlocks`). That costs a slot.

**Tests.** `TestNewBlocksStayInTheirChapters`, and `web/test/chapter-ends.test.ts`.
