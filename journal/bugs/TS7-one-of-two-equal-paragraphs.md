# TS7: which of two equal paragraphs a file has deleted

**Found by** a tester of the fixes of [TL1](TL1-a-merge-changed-the-wrong-row.md) and [TL2](TL2-a-cell-went-to-another-row.md), with random imports in one process.

**How it showed.** "He nodded." stood twice in a row, and a file deleted one. An offline edit in the first was left by itself, since the import deleted that one. It was 1 of 1,597 random imports.

**Why it is open.** Deleting the first and deleting the second give the same file. The build before TL1's fix kept the first here, and so misplaced an edit in the second. No method gets both right.
The typed words are not lost.

**Test.** `TestAnOfflineEditStaysInTheOneOfTwoEqualParagraphsThatIsKept`, in convert, is expected to fail.
