# KN149: at the peak, failovers miss the guarantees' times (open)

**Found by** [the measurements of failover](../quick-failover.md).

**Cause.** Probably that a takeover and the laptops' return need processor time, which a cluster at its peak lacks. It has not been traced.

**What was tried.** A second reader looked for a wait that needs no load. In 20 simulated clusters, each server and store node in turn was killed, paused or cut off for up to 5 s, and came back.
Of those 300 faults, the longest stall was 1.05 s for a server, where 2 are allowed, and 0.85 s for a store node, where 3 are.

**In a calm cluster** [one trial](../attacking-the-cluster-of-1.4.md#real-processes) still took 3.7 s, probably because the heir had only just started, and held writers back.

**Test.** None shows it, since the simulator charges nothing for processor time. `TestOneFaultStallsSavingNoLongerThanIsGuaranteed` holds an idle cluster to the times. `bench/failover.py` shows the bug, given 32 quiet cores.
