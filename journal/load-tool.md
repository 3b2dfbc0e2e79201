# How the load tool checks, and what it showed

**The problem.** 48 million edits must be checked against a replay that owes nothing to the server, without the recording
becoming the bottleneck.

- Edits are recorded by their authors, at about 40 bytes each with their place in the log, and spilled 8 kB at a time. Recording
  what the log delivers would have been simpler, but could not show a loss.
- Runs are sharded by manuscript. No wait then spans two clocks, and no record leaves its machine. The price is that a crowd cannot
  be split: its 300 replicas compact in the same instant, about 3 s of CPU, which lands in the measured tail. `lag_ms` shows it.
- Laptops that agree with each other prove nothing about the store, so a new laptop reads every manuscript at the end.
  `TestTheCheckCatchesEachBrokenPromise` plants a loss before the log, one from the store, a wrong text and a doubled entry.

**Wrong guesses.** The first `make bench` had 2 cuts in 600,000 edits, because every manuscript started fresh; each now starts at a
random point between cuts (214). The first measurement of the stores' disks rested for 8 s and gave 7 to 20 × floor: nearly all of
it was the partitions' logs, which were kept for two rounds of 20 s. See `docs/results/footprint.md`.

## Runs

Both on 3 stores and 4 servers with 3,000 laptops, 1,000 manuscripts and 8,000 edits/s, on a machine overloaded by other work.

| run | edits | cuts | lost, wrong, doubled, refused, salvaged | `seen` p50 / p99 | longest stall |
| --- | --: | --: | --- | --: | --: |
| 5 minutes, a database each (35b987f, seed 7) | 2,399,188 | 1,017 | all 0 | 1,409 / 4,260 ms | 8.6 s |
| 1 minute; `kill -9` of 3 servers and 3 stores in turn, then of everything (989e701, seed 9) | 481,028 | 340 | all 0 | 158 / 4,850 ms | 9.5 s |

Both miss the gate of 50 ms by far. In the first the one disk was saturated by the laptops' syncs (`laptop-database.md`).
