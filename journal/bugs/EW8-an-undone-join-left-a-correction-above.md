# EW8. Undoing a paragraph's deletion leaves a co-editor's correction in the paragraph before

**Found by** the tester of writing in the editor, in Chromium.

**How it showed.** Ann deleted a paragraph's words, and then its empty line. Ben's offline correction arrived, and she undid both. It stayed in the paragraph before.

**Cause,** in release 1.2. Deleting one character was final, so the undo typed a new marker, after his word.

**Fix.** [Every deletion hides](../what-writers-mean.md), which had fixed it with EG9.

**Test.** `web/test/chapter-ends.test.ts`.
