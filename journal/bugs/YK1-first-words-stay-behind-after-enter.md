# YK1: first words stayed behind after Enter, or a second cut

**Found by** [attacking the fixes of moves](../attacking-the-fixes-of-1.4.md). It was older than those.

**How it showed.** Ann triple-clicked "Two three", and cut and pasted it. Ben, offline, typed "Oh " before it. That [followed](../a-marker-follows-its-words.md), unless he had pressed Enter
there first, or had cut and pasted the paragraph himself. "Oh " was then left as a paragraph of its own.

**Cause.** The mend started from a marker that both sides had. In both stories his words hang on one that only he has.

**Fix.** It starts from the block's first old letter. If a side has put a new marker before that, and only new words between the two, those follow.

**Two wrong turns,** both caught before the fix was kept.

- The new marker's style followed too, as an old one's does. Undoing the Enter then left that style on the pasted line, and 620 of 1,500 histories broke the new law. Only the words follow now.
- "New" was first "unknown to the common text". But that knows no name from a later cut, so an old marker looked new, and its style stayed behind. What has arrived is now told by its ID.

**A third was kept, for an hour.** Words behind a new marker also followed when the old ones were only deleted, if a later new word had gone elsewhere. In the simulator that [tore a word](../attacking-the-cluster-of-1.4.md#a-torn-word). They now stay.

**Tests.** `TestLawsOfLinesPastANewBreak`, and two stories in `left_starts_test.go`.
