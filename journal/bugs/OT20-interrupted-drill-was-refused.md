# OT20: an interrupted drill could not be run again

**Found by** the tester of the operator's tools.

**How it showed.** The same command was refused.

**Cause.** A restore resumes only from the same source, and the archive had moved on.

**Fix.** With `--data`, an unfinished restore of an archive begins afresh.

**Cost.** It repeats the work.

**Test.** `TestARestoreLeavesEachChoiceToTheOperator`.

**Not solved.** With `--stores` the operator must empty the nodes. The command now says so.
