# SX2: a recovery after a loss went on as a restore's, for a slower clock

**Found by** the simulator.

**How it showed.** In one of 100,000 simulated runs (seed 22763, at the time), two partitions stayed in a recovery that the setting no longer called a loss's.

**Cause.** The first owner to see such a recovery's time run out took the mark of a loss off the setting, so that 1.0 can read it, and left its end as it was.
An owner with a slower clock then held it to be a restore's, and knew nothing of its gaps.

**Fix.** That owner ends the recovery for all, as an operator would. It believes its clock only as far as another agrees, as before.

**Test.** `TestARecoveryThatOneOwnerSeesExpireIsOverForASlowerClockToo` in `internal/server`.
