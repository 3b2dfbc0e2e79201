# QC10: a negative `--keep` deleted every older backup

**Found by** the tester of the operator's tools.

**How it showed.** `--keep -1` left one, with exit 0.

**Cause.** No sign was checked.

**Fix.** It is refused.

**Cost.** None.

**Test.** `TestARestoreLeavesEachChoiceToTheOperator`.
