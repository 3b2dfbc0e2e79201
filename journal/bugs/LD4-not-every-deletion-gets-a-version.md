# LD4 (open): of over 16 large deletions between two cuts, the smallest get no version

**How it shows.** Ann writes and deletes 20 drafts of a page between two cuts. Four have no version, which breaks D74. Text that is older than those
cuts is safe, since [LD2](LD2-versions-were-pushed-out.md). Likewise a manuscript thins out its automatic versions beyond 1,000.

**Cause.** Each version takes a replay and a comparison of the whole text, so one search makes at most 16.

**The attempt.** I raised that limit to 1,000. The test passed, and so did the siege's. But with 100 large deletions in the full-size manuscript, listing
the versions gave 503 after 30 s. Imports and restores make the same search, and a cut waits for it. So an honest week offline would have kept a writer
from the very versions that she needed, and I undid it.

**What to try next.** Make all of a window's versions in one replay, with each patch taken from the edits between two of them, and not from a comparison.

**Test.** `TestEachOfManyLargeDeletionsBetweenTwoCutsGetsAVersion`, which is expected to fail.
