# SX5: a node said that it was ready while its disk was still blank

**Found by** the simulator.

**How it showed.** In a simulated run with `-raft` (seed 32419, at the time), a loss was reported, and there was none. That would have begun a recovery of 14 days.

**Cause.** A founder had caught up in memory, but its first slow write had not landed. All nodes said that they were ready, so one lost its disk, which the store
must survive. Then the power failed, and two of three disks were blank. A node that refills an emptied disk could do the same to an operator who replaces disks in turn.

**Fix.** A replica that began blank is "catching up" until it is durable that it no longer is.

**Test.** `TestANodeIsReadyOnlyOnceItsDiskIsNoLongerBlank` in `internal/lab/sim`.

**Cost.** Such a node is ready one tick and one sync later.

**Attacked.** By reading: it only puts off readiness and a follower's answers, and each tick repays the debt. `TestLossSeeds` passed 400 seeds.
Then by simulation, with slow disks: in 422 seeds, disks were emptied in turn as soon as all were ready, with power failures. Nothing was lost, or reported lost.
