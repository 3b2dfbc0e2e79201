# SY6: a commenter who returned first lost her comments

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** Her anchors were on a paragraph that a writer brought back a moment later.

**Cause.** She may not offer, so she fell back at once, and anchors that found no words were dropped.

**Fix.** During a recovery she waits if, and only if, an anchor would lose words. Outside one, such anchors are listed in the
notice.

**Tests.** `TestACommenterThatReturnsFirstKeepsItsComments`, `TestACommenterWaitsOnlyForWordsThatHerCommentsAreOn`.

**Cost.** While she waits, she does not sync that manuscript.
