# QC12: a compressed log was passed over

**Found by** the tester of the operator's tools.

**How it showed.** Its revocation was lost, with no warning.

**Cause.** Only all the files together had to have one.

**Fix.** Each must.

**Cost.** A log that rightly has none must be left out.

**Test.** `TestARestoreLeavesEachChoiceToTheOperator`.
