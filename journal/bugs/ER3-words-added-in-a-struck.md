# ER3: words added in a struck half jumped to its end

**Found by** the tester of reviewing.

**How it showed.** "barn", typed after the struck "blue", stood after the sentence once the move was rejected.

**Cause.** All the moved words went back to the start of their copy.

**Fix.** Each letter goes back to the place of its own copy.

**Cost.** None is known.

**Test.** `web/test/suggested-moves.test.ts`.
