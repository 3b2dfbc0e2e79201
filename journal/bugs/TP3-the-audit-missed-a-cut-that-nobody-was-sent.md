# TP3: the audit missed a cut that nobody was sent

**Found by** the tester who checked the record against every promise. The bug is in the checker, and no promise was broken.

**How it showed.** `make audit-operate SEED=41004` reported wrong grants, lost edits and wrong readings, all in one manuscript.

**Cause.** While the servers were down, the stores took two cuts. Laptops were sent only the second's snapshot, so the replay numbered every later cut one too low.

**Fix.** A grant names its cut. If that is beyond those counted, `findHiddenCuts` puts the missing ones into entries that nobody was sent, since the last grant of the newest cut.
Where there are none, the run fails as before. The guess only builds the replay, so a wrong one fails a run and excuses no reading.

**Test.** `TestCutsThatNobodyWasSentAreInferredOnlyInAGap`, in internal/lab/audit. That manuscript's record was judged again, without a new run, and has none of those violations.

**Second reader.** Without a gap nothing changes. After one, a grant of too high a cut is now believed, for at most one cut in each unseen entry. The judge could not know
how many cuts those held before either, and took it to be none. Every reading is still compared with the replay.
