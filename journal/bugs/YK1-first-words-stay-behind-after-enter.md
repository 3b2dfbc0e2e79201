# YK1: first words stay behind after Enter, or a second cut

**Found by** [attacking the fixes of moves](../attacking-the-fixes-of-1.4.md). It is open, and is older than those.

**How it shows.** Ann triple-clicks "Two three", and cuts and pastes it. Ben, offline, types "Oh " before it. That [follows](../a-marker-follows-its-words.md), unless he has pressed Enter
there first, or has cut and pasted the paragraph himself. "Oh " is then left as a paragraph of its own. No word is lost.

**Cause,** from reading. The mend starts from a marker that both sides had. In both stories his words hang on one that only he has.

**Not tried.** The mend could start from the block's first old letter, whichever marker stands before that.

**Tests.** `TestFirstWordsThatFollowANewBreakGoWithTheirParagraph` and `TestFirstWordsGoWithAParagraphThatBothHaveMoved` are expected to fail.
