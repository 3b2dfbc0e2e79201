# ST5: running owners never heard that a recovery had begun

**Found by** the outside reviewer of 1.0's store.

**How it showed.** The laptop was never asked for its state, and fell back.

**Cause.** Owners read the setting again only during a recovery.

**Fix.** They read it every second. On a new id they give the partition up and take it over again, so every laptop asks anew. A loss
that the store reports during an open recovery keeps that recovery's id, so that restarts with `--trust-disk` shut nobody out.

**Test.** `TestRunningOwnersJoinARecovery`, `TestALossDuringARecoveryKeepsItsID`.

**Cost and limits.** One read a second for each partition.
