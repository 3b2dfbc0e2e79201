# LD4: of over 16 large deletions between two cuts, the smallest got no version

**Found by** a developer who followed a lead from the outside review of 1.0.

**How it showed.** Ann writes and deletes 20 drafts of a page between two cuts. Four had no version, which breaks D74.

**Cause.** Each version took a replay, a reading of its parent's chain and a comparison of the whole text. So one search made at most 16, and a cut made one search.

**A failed attempt** raised that limit to 1,000 for everybody. With 100 large deletions in the full-size manuscript, listing the versions gave 503 after 30 s.
Nor does one version before them all help: there was one, and it lacks what was both written and deleted after it.

**A second failed attempt** had a cut make them all, 16 at a time. Each took about 0.8 s in the full-size manuscript. Under the audits' load cuts then fell
behind by minutes ([AF5](AF5-many-versions-delay-erasure.md), [AF6](AF6-no-cut-ends-after-a-recovery.md)), so it was undone.

**Fix.** A cut makes them all, and each is cheap. One replay serves them all (`replay.go`), and each builds on the reading before it, which is still in memory.
That left 150 ms for each, nearly all of it in `delta.Diff`. So equal chunks are paired first, and only the rest is compared by words (`diff.go`). A cut with 200
large deletions, all over a text of 600,000 characters and 5,000 marks, now takes 5 s. What is beyond the limits is dropped once for each 16.

**Tests.** `TestEachOfManyLargeDeletionsBetweenTwoCutsGetsAVersion`, `TestEachVersionOfABacklogReadsAsTheTextDidJustBeforeItsDeletion` (which also loses races for
the versions' log) and `TestAQuickDiffTurnsOneTextIntoTheOther`. `TestACutDoesLittleWorkForEachLargeDeletion` guards the cost.
`make audit-recovery SEED=23103` and `make audit-browser SEED=23102` show that cuts keep up.

**Cost and limits.** A cut takes about 25 ms longer for each large deletion in a full-size book. It makes at most the 1,000 versions that there is room for; see
[BB3](BB3-a-burst-pushed-out-an-earlier-one.md). Of a text of over three million characters it makes at most 16, as before: those are stored whole, and there is room for fewer.

**Attacked.** With the full-size book and 250,000 marks, and by a hostile writer. That found [CC1 and CC2](CC1-CC2-versions-of-a-heavy-book.md).
`TestOneReplayReadsAtEachPointAsTheTextDid` compares the versions with the text as it was, and found nothing.

**Still open.** Beyond those limits, and beyond the work that CC2 allows a cut, D74 is broken. With no limit, D81 is: see AF5 and CC2.
`TestEachLargeDeletionGetsAVersionHoweverMuchWorkThatIs` is marked as expected to fail. Left to try: keep the edits between the moments, and
work a version out only when it is read. That needs a new format, since a version is stored with the digest of its whole text.

**The words are no longer lost.** A cut now gathers the deletions that it cannot afford in one more version (`gather.go`): it replays the log once, and leaves
just those undone. Each draft is there, with its formats and in its place, and can be restored as a passage. That needs no new format, and costs a cut that is
over its limits one replay and one version. `TestTheWordsOfEveryLargeDeletionAreInSomeVersionHoweverLittleACutAffords` has 1,100 drafts. What stays open is that
such a deletion has no version of the whole text from just before it.

**Steps.** The idea that was left to try was then built (`steps.go`). Once a cut has spent its work, it watches its replay, and stores the patches between two deletions as the next version.
That has no digest, and takes no pass over the text. A cut that afforded 6 s of work gave each of 2,000 deletions in a book of 590,000 characters a version, in 7 s. Texts of over three million characters get steps too.
`TestEachLargeDeletionGetsTheWholeTextThoughTheCutHasSpentItsWork` compares each with the text as it was, under random marks and moves. It costs such a cut 2 to 10 s more of work.

Gathering remains for what is beyond about 2,000 steps or that work, and for deeply nested comments, whose patches have no bound. `TestEachLargeDeletionGetsAVersionHoweverManyThereAre` is expected to fail.
