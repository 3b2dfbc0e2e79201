# AF6: after a recovery, no cut ends for many minutes

**Found by** an independent auditor of the fixes, on real processes.

**How it showed.** `audit-recovery` failed both times that it ran after the fix for [LD4](LD4-not-every-deletion-gets-a-version.md), with seeds 22104 and 23103.
Once the recovery had ended, three small manuscripts could not be cut. Each request for a cut got 503, for 9 and for 10 minutes, until the runs ended or were stopped.
So nothing was compacted or erased (D80, D81). Neither run reached a verdict.

**Cause.** No cut is taken during a recovery, so the first one afterwards has a long log, with very many large deletions. It makes a version for each, up to 1,000,
and each replays that log. A store node's stacks showed two cuts in `keepVersions`. On a build that stops after one round of 16, as before LD4's fix, seed 23103 passed in under three minutes.

**Fix.** LD4's fix was undone, as for [AF5](AF5-many-versions-delay-erasure.md).

**Test.** `make audit-recovery SEED=23103`.
