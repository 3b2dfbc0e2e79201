# EW16. Undoing a chapter's move leaves a co-editor's new paragraphs in the wrong chapter

**Found by** the tester of writing in the editor, in Chromium.

**How it showed.** Ann moved Two up. Ben added a paragraph at its end. After her undo that stood above the first heading.

**Cause.** A new block always went outside a move that ended there. With Ben offline it was also [EW15](EW15-a-new-paragraph-landed-in-a-moved-chapter.md)'s tie.

**Fix.** It stays inside, if the moved text starts with a heading of a higher level than its own (`continuesChapter`).

**Cost.** A paragraph that is added there, and only then made a heading, goes back with the chapter too.

**Tests.** `TestNewBlocksStayInTheirChapters`, and `web/test/chapter-ends.test.ts`.
