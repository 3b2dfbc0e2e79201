# ST17: the survivor of two lost disks never became ready

**Found by** the outside reviewer of 1.0's store.

**How it showed.** It said "is behind" for ever.

**Cause.** It aimed at the lost leader's commit index.

**Fix.** The aim falls to the present leader's.

**Test.** `TestTheSurvivorOfALossBecomesReady`.
