# ER2: a rejected move lost a comment

**Found by** the tester of reviewing.

**How it showed.** A comment on the struck half was on nothing after Reject.

**Cause.** The struck half is a copy, which Reject deleted with all that had been done to it.

**Fix.** Reject pairs each moved letter with its copy, and gives it that one's marks too.

**Cost.** None is known.

**Test.** `web/test/suggested-moves.test.ts`.
