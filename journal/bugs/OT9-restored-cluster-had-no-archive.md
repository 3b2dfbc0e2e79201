# OT9: a restored cluster ran with no archive

**Found by** the tester of the operator's tools.

**How it showed.** The next restore went back to the first one.

**Cause.** No archive was the default.

**Fix.** An empty founder with no `--archive` exits unless a peer answers. A directory that is restored from an archive needs the flag too.

**Cost.** One more flag to found a cluster.

**Test.** `TestFoundingAClusterTakesADecisionOnItsArchive`, `TestARestoreLeavesEachChoiceToTheOperator`.
