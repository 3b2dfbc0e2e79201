# GR13: a restore revived a revoked token

**Found by** the tester of grants.

**How it showed.** The warning came only after the restore.

**Cause.** Nothing was assumed to have been revoked.

**Fix.** A backup's restore takes `--revocations` or `--no-revocations`.

**Cost.** One more flag.

**Test.** `TestARestoreLeavesEachChoiceToTheOperator`.
