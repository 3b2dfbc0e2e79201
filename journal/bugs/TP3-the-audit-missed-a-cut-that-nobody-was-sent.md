# TP3: the audit missed a cut that nobody was sent

**Found by** the tester who checked the record against every promise. The bug is in the checker, and no promise was broken.

**How it showed.** `make audit-operate SEED=41004` reported wrong grants, lost edits and wrong readings, all in one manuscript.

**Cause.** While the servers were down, the stores took two cuts. Laptops were sent only the second's snapshot, so the replay numbered every later cut one too low.

**Fix.** A grant names its cut. If that is beyond those counted, `findHiddenCuts` puts the missing ones into entries that nobody was sent, since the last grant of the newest cut.
Where there are none, the run fails as before. The guess only builds the replay, so a wrong one fails a run and excuses no reading.

**Test.** `TestCutsThatNobodyWasSentAreInferredOnlyInAGap`, in internal/lab/audit. That manuscript's record was judged again, without a new run, and has none of those violations.

**Second reader.** Without a gap nothing changes. After one, a grant of too high a cut is now believed, for at most one cut in each unseen entry. The judge could not know
how many cuts those held before either, and took it to be none. Every reading is still compared with the replay.

**A third wrong guess, in the same record.** In `rough1`, a gap took in 15 edits that had been pushed four minutes earlier, and that fallbacks had replaced.
The judge put into a gap whatever was pushed and is nowhere else. But pushes are numbered, and the log has each of a laptop's numbers once and in order. So a gap can hold only
the numbers between that laptop's last item before it and its first after it (`streams.go`). It now takes no other. That is stricter: an edit that the log has lost
can no longer hide in a later gap. `TestAGapHoldsOnlyTheItemsThatAStreamSkips` shows it.

What is still a guess is the end of a stream that never goes on, and which of two pushes with one number a gap holds. There the judge takes all, and a wrong guess fails the run.

Only `two` and `rough1` were kept of that record. They are the two that had violations. Judged again together, they break no rule but that of coverage, and the 18 planted errors that apply
to them are caught. The whole record of [TP1](TP1-the-audit-guessed-a-destroyed-laptops-edits.md) still passes, with its planted errors.

A second reader found that change only narrower: each edit that it puts in a gap was put there before.
