# OT18: a drill's backup was restored

**Found by** the tester of the operator's tools.

**How it showed.** It had joined the real series as its newest.

**Cause.** The restore guessed among histories.

**Fix.** It lists them and refuses. `--from` chooses between an archive and backups; if a backup was set aside, one must be named.

**Cost.** A scheduled `--check` of a series fails until the backup that was set aside is dealt with.

**Test.** `TestARestoreLeavesEachChoiceToTheOperator`, `TestNoBackupIsChosenOverOneThatWasSetAside`.
