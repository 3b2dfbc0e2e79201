# LD4: of over 16 large deletions between two cuts, the smallest got no version

**How it showed.** Ann writes and deletes 20 drafts of a page between two cuts. Four had no version, which breaks D74.

**Cause.** Each version takes a replay and a comparison of the whole text, so one search made at most 16, and a cut made one search.

**A failed attempt** raised that limit to 1,000 for everybody. With 100 large deletions in the full-size manuscript, listing the versions gave 503 after 30 s.
Nor does one version before them all help: there was one, and it lacks what was both written and deleted after it.

**Fix.** Only a cut discards the log, so only a cut must make them all. It makes 16 at a time until none is left, each round with its own time limit.
A listing, an import or a restore still makes the 16 that matter most.

**Test.** `TestEachOfManyLargeDeletionsBetweenTwoCutsGetsAVersion`.

**Cost.** About 0.8 s of a cut for each version, in the full-size manuscript on a busy machine. Edits went on meanwhile, and the listing answered. The pause after a slow cut
is four times its work; see [AF5](AF5-many-versions-delay-erasure.md).

**What stays.** A listing can lag behind a burst, and a manuscript thins out its automatic versions beyond 1,000, as its limits say.
