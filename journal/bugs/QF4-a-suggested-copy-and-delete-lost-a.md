# QF4: a suggested copy and delete lost a comment

**Found by** a tester of the editor's fixes.

**How it showed.** With Suggest on, Ann copied commented words, deleted them and pasted them. After Accept all the thread was on nothing.

**Cause.** A paste drops each comment that the book has elsewhere, and the struck words counted.

**Fix.** Struck words do not count.

**Cost.** A copy of struck words has their comment too, and keeps it if the deletion is rejected.

**Test.** `web/test/pasted-comments.test.ts`.
