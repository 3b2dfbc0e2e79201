# RF5: a replacement went off with words that moved away

**Found** by the tester of the clients, who also wrote the fix. New in 1.3.

**How it showed.** With *Suggest* on, one writer cut across two paragraphs, pasted in place and rejected all. "One two three.¶Four five six." was saved as "One two Fourthree.¶ five six."

**Cause.** New words that replace others are put inside those, so that they follow a co-editor's move. The search for that place went through the patch's whole deletion, including the part that the same patch moves.

**Fix.** It stops before the next move (`resolver.resolve`). About 2,100 random patches with moves then gave their own text.

**Test.** `TestAReplacementStaysOutOfWordsThatMoveAway`.
