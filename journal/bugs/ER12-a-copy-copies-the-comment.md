# ER12: a copy of commented words had the comment too

**Found by** the tester of reviewing.

**How it showed.** The card left the original, and Word showed the comment on all between the two.

**Cause.** A paste kept every comment in its HTML.

**Fix.** A paste loses each comment that the manuscript has elsewhere, unless it was just cut here, or lands within that comment.

**Cost.** A paste that has comments reads the whole text once. A part of a comment's words that is cut in one tab and pasted in another counts as a
copy.

**Test.** `web/test/pasted-comments.test.ts`.
