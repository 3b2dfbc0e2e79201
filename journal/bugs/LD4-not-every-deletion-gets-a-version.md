# LD4 (open): of over 16 large deletions between two cuts, the smallest got no version

**How it showed.** Ann writes and deletes 20 drafts of a page between two cuts. Four had no version, which breaks D74.

**Cause.** Each version takes a replay and a comparison of the whole text, so one search made at most 16, and a cut made one search.

**A failed attempt** raised that limit to 1,000 for everybody. With 100 large deletions in the full-size manuscript, listing the versions gave 503 after 30 s.
Nor does one version before them all help: there was one, and it lacks what was both written and deleted after it.

**A second failed attempt** had a cut make them all, 16 at a time. Each took about 0.8 s in the full-size manuscript. Under the audits' load cuts then fell
behind by minutes ([AF5](AF5-many-versions-delay-erasure.md), [AF6](AF6-no-cut-ends-after-a-recovery.md)), so it was undone.

**What is left to try.** One replay for all of a cut's versions, which are in order.

**Test.** `TestEachOfManyLargeDeletionsBetweenTwoCutsGetsAVersion`, marked as expected to fail.
