# SX3: a starting node reported a loss, and there was none

**Found by** the simulator.

**How it showed.** In a simulated run with `-raft` (seed 4449, at the time), a node was slow to start while another was added. That would have begun a recovery of 14 days.

**Cause.** The reports of an inquiry are from different times. The new learner's said that it owed entry 16, and the voters' were from when their logs ended at 15.
An inquiry that shows a loss was therefore repeated, but only once, and an earlier false sign of another kind had used that up.

**Fix.** A loss is reported only if a later inquiry shows the same one: the logs still end before what was committed *before it began*, or most disks are empty in both.

**Test.** `TestReportsFromDifferentTimesShowNoLoss` in `internal/store/raftstore`.

**Attacked.** By reading: the guard now waits wherever it waited before, so no disk votes earlier, and a lasting loss is confirmed by the third inquiry. `TestLossSeeds` passed 400 seeds.
Then by simulation, with slow disks: 437 seeds of restarts while a node is added reported no loss, and all 557 of real losses with restarts during the inquiries reported one.

**Seen again.** On d23a6b9, which has this fix, store seed 69054 reported a loss that had not happened. That had another cause: [SX7](SX7-a-new-voter-looked-emptied.md).
