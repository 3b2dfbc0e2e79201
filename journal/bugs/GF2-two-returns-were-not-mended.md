# GF2: two returns were not mended

**Found by** the tester of the core.

**How it showed.** After two cold laptops had returned together, a correction had left its sentence, a paragraph had jumped, bold had spread, or deleted words were back.

**Cause.** As [GF1](GF1-two-returns-lost-an-inline-nodes-words.md). Each found both sides in one graft, where most mends cannot tell them apart.

**Fix.** The graft's job finds the places that each backlog touches, and [leaves out those that cross](../reading-before-pushing.md).

**Cost.** Laptops that have worked in the same places take turns. The job reads the shelf once more if any might have.

**Tests.** `TestAReturnReadsTheSameHoweverItIsTimed`, `TestOnlyThoseWhoseEditsCrossWaitForAnotherBatch`, `TestAShelfKnowsThePlaceOfANameUnderAnyPin`.
