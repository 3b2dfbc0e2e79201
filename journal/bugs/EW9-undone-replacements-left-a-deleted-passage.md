# EW9. Undoing Replace all brings the old word back out of a deleted passage

**Found by** the tester of writing in the editor, in Chromium.

**How it showed.** Ann replaced each "Tom" by "Mary". Ben deleted a chapter. After her undo the text read "Tom woke.TomTomTom".

**Cause.** His deletion named only what showed, so nothing of his hid the old words.

**Fix.** A step records which text replaced which. An undo leaves out a replacement that a co-editor has hidden with the characters on both sides, or on one in a Replace all. Old text with a marker always comes back. If that passage returns, it has the new word.

**What failed,** on paper. A deletion could also hide the hidden text within it. But its undo would have to carry letters that a cut has erased.

**Tests.** `TestUndoBringsNoOldWordOutOfADeletedPassage`, and `web/test/chapter-ends.test.ts`.
