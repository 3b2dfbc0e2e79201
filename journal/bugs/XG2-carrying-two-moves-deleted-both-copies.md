# XG2: if both moved one paragraph, carrying both strays deleted it

**Found by** a tester who attacked the fixes of WB7, WB9 and WB10, on real processes.

**How it showed.** Ann, offline, and Ben moved the same paragraph. It was then there twice, and Ann got two cards. Each removed one copy.

**Cause.** Each side's half of its move counts as a deletion in the other's copy. That is old for untracked moves. The attempt at WB10 extended it to a move with *Suggest*.

**Fix.** That attempt is undone. And once an edit to some shared characters is offered to be carried, the other side's edit to them is not (`merge.settled` in `web/internal/away`).
So one card is left, which leaves the returning writer's copy unless only the other's edit has typing (YC1).

**Test.** "carrying leaves one copy of a passage that both have moved" and its two variants, in `web/test/strays.test.ts`.

**Measured.** On 289 pairs of edits on real laptops, against the build before the fixes of WB9 and WB10, the 8 pairs in which carrying deleted both copies now leave one.

**Attacked.** A tester who had not written the fix found that the card which is left can be the wrong one (YC1). If a co-editor has typed the moved sentence anew where it was, and added words or a comment,
only the removal of that sentence is offered. The words then stay behind, and the comment loses its anchor. Before, a second card carried them. YC1's page has the fix.
