# EG29 (open): rare histories break the laws

**Found by** playing 12,000 histories of each law.

| law | broken | what was traced |
| --- | --: | --- |
| words stay whole, with two and three writers | 3 and 10 | Words that were moved to just before a correction went after the hidden first letter of the old word. That is fixed. In seed 5092 a co-editor's replacement began with an undone one of several words. |
| an undone move leaves no trace | 7 | A mend takes a new paragraph back past the heading of a moved chapter, and so into that move. Or a cancelled move's slot counts as a crossing, and words go back to an origin that they have left. |
| paragraphs are apart | 4 | Ties at a block's end, where one side has also moved or replaced words there. |
| an undone format leaves no trace | 19 | The three shortest were EG28. |

The other laws held. Only the three shortest histories of each were read, and the causes in the last three rows are from that reading.

**Fix.** Moved words stop before the start of a correction (`startsCorrection`). The rest was not tried.

**Tests.** `TestWordsThatAreMovedBeforeACorrectionStayOutOfTheOldWord`. `TestLawsInRareHistories` is expected to fail.
