# BD5, BD6: a gap kept a manuscript out of service when nothing more could come

**Found by** somebody attacking the fix for SU1.

**How it showed.** A laptop brought back all of a manuscript's unreadable entries, and it still answered nobody (BD5). An operator had given a gap
up, and the next loss anywhere in the cluster made that manuscript wait for it again (BD6).

**Cause.** BD5: the gap named the file's branch, but a manuscript's first entries after any restore or loss begin another. BD6: only the ledger knew that
the wait was ended, and only until the next recovery.

**Fix.** A branch that was adopted after the file's can fill the gap too (`Ledger.Fills`). The owner takes a gap out of the setting once the file
shows it filled or given up (`closedGaps`).

**Tests.** `TestLaptopsFillAGapThatBeginsABranch` and `TestAGapThatWasGivenUpStaysSoInTheNextRecovery`, in `internal/backup`.

**Cost.** None. If a recovery begins in the seconds before the file is written, the operator must end that wait again.
