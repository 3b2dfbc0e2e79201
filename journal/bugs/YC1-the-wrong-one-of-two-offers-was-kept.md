# YC1: of two offers for one passage, the one without typing was kept

**Found by** a tester of the fix of XG2, on real laptops. That fix caused it.

**How it showed.** Ann moved a sentence offline. Ben typed it anew where it was, and added words or a comment. She was offered only the removal of his sentence,
which left his words behind, or his comment without an anchor.

**Cause.** Only one edit to a passage is offered, and the returning writer's always came first.

**Fix.** `FindStrays` takes the edits with typing first, from both sides. Still only one is offered. If both have typing, it is the returning writer's.

**Test.** "words that are added to a moved passage which was typed anew can be carried", in `web/test/strays.test.ts`.

**Measured.** It changed the offer in 4 of 2,000 random pairs of edits on real laptops. With the fix of YC4, carrying every offer lost, doubled or revived no more words than before in any pair.

**Attacked.** On real laptops, the cases above come out right. In 500 new random pairs of edits, carrying every offer lost no word. The build before XG2's fix lost some in nine.
