# YK8: an undo tears a word after a new break (open)

**Found by** attacking the fix of [YK1](YK1-first-words-stay-behind-after-enter.md), in 6 of 4,000 histories. The same six fail without that fix.

**How it shows.** Ben presses Enter within a paragraph, and replaces all of its second half. Ann, apart, cuts and pastes the paragraph's words. If he undoes after the merge, the old words come back with hers, but their first letter stays behind.

**Cause,** from reading. None of the old words shows after his break, so it is taken for a new paragraph, and kept out of her move. His correction is stored after the first hidden letter, which stays with it. No fix has been tried.

**Test.** `TestAnUndoneCorrectionAfterANewBreakGivesItsWordBackWhole` is expected to fail.
