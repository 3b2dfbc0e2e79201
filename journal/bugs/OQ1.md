# OQ1: a restored archive dated the last edits days early

**Found by** the tester of the operator's tools.

**How it showed.** After an archive was restored, a book showed its newest text for three earlier days, as exact.

**Cause.** Entries that were only in the partition's log got the time of the archive's idlest partition.

**Fix.** They have [their commits' times](../dating-edits.md). Those of format 6 get their own partition's, marked as late.

**Cost.** None.

**Test.** `TestEntriesThatAreOnlyInTheLogHaveTheTimesOfTheirCommits`.
