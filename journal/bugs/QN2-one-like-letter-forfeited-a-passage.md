# QN2: one like letter forfeited a passage

**Found by** a tester of the fixes to editing.

**How it showed.** Ben wrote a paragraph and a "T" inside Ann's selection. She typed "T" over it, and all of his text went.

**Cause.** Text was taken to be inserted again by a command if any one of its lines was.

**Fix.** All of its lines must be.

**Cost.** None is known.

**Test.** `web/test/selections.test.ts`.
