# KN105. Words that a mend moves back keep formats from the other paragraph

**Found by** the author of [mending ties](../mending-ties.md).

**How it showed.** Ann started a paragraph and made it bold. Ben's words for the end of the one before were moved back there, and were bold.

**Cause.** They are stored after her paragraph, in the gap that her mark takes in.

**Fix.** [EG8's mend](EG8-bold-spreads-over-a-new-chapter.md) also sets back the words that have landed in the other side's new block.

**Test.** `TestAMendTakesNothingAlongAndNothingAway`.
