# ER17: Reject all doubled a chapter that two had moved

**Found by** the tester of reviewing.

**How it showed.** Two people, apart, suggested moving one chapter. After Reject all it was there twice.

**Cause.** That of [LP1](LP1-two-moves-of-one-sentence.md).

**Fix.** The same.

**Cost.** None is known.

**Test.** `web/test/suggested-moves.test.ts`.
