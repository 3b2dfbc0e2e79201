# ER24: a revert left out deleted paragraphs beside a new one

**Found by** the tester of reviewing in the editor.

**How it showed.** An import removed paragraphs, and Ben started a new one there. The revert brought none back, and listed a change "to words that have been worked on since".
After the wrong file, one new paragraph at the book's end kept a paragraph of that file in place of the book's own.

**Cause.** A revert is a merge, and a merge refuses new blocks of both sides at one place, since they may be two wordings of one thing. It also refuses new blocks after one whose counterpart is in doubt.

**Fix.** A revert's blocks are old ones that come back, so neither is a conflict there, unless the two sides add the same block.

**Cost.** Which of the two comes first is not known, and may be the wrong way round.

**Left.** Words that are typed inside the wrong file's text still keep that change from being taken back (TH2).

**Tests.** `TestARevertBringsBackParagraphsBesideNewOnes`, `TestTheWrongFileIsTakenBackBesideANewParagraph`.
