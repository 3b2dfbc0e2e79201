# BI10: a comment went to another row of a table in silence

**Found by** somebody attacking the fixes for imports.

**How it showed.** Ann's row had a comment on "yes". It changed places in Markdown with Ben's, which says "yes" too. The comment
was then in Ben's row.

**Cause.** Rows never count as moved, and the words under the comment had not changed.

**Fix.** What a file does not show is listed if another cell of its row has gone elsewhere.

**Test.** `TestACommentFollowsItsRowOrIsListed`.

**Cost.** The comment is listed, and did not follow its row. Since [TL2](TL2-a-cell-went-to-another-row.md) it does, and is listed only if its row is in doubt.

**Second reader.** The test that replaced the first is stricter: it checks where the comment ends up as well as what is listed. It fails on the code before TL2's fix, and
when rows in doubt are not listed. With the first test's two inputs, the comment now stays in Ann's row.
