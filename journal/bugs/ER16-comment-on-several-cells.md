# ER16: a comment on several cells covered only one

**Found by** the tester of reviewing.

**How it showed.** Two cells were selected, and the comment was on the last.

**Cause.** A draft had one passage, from the first of the selection's ranges.

**Fix.** It has one for each range, and the thread is tied to all of them.

**Cost.** One more edit for each further cell.

**Test.** `web/test/draft-passages.test.ts`.
