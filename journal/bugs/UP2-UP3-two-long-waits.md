# UP2 (open), UP3: two long waits in the audit

**Found by** the independent audit, on real processes, on a machine with a load of 300 to 500. Nothing was lost in either run.

**UP2.** In `make audit-recovery SEED=42002`, the first cut after the recovery took four minutes, where the audit waits 90 s. Its node got 36 s of processor time in all, so
it was probably starved. No stacks were taken. Seed 42011 passed at a lower load.

**UP3.** In `make audit-browser SEED=42007`, a tab waited 123 s for `saved()`. That also waited for what other tabs of the laptop typed later, as it did in 1.0.
[That is fixed](UP3-saved-waited-for-other-tabs.md).

**UP2's cause.** Seed 42002 was run again at a load of about 300, with each cut timed and profiled, and the audit waited in vain again. The six slowest cuts took 85 to 195 s, but only
4.5 to 8.3 s on the processor. Over nine tenths of their work was making versions for the large deletions of the whole recovery. A cut bounds that work by sizes and not by a clock, so that a slow server
keeps the same versions. Nothing waited for a timer. Stopping by the clock would drop versions that cannot be made again (LD4), so it is left as it is.

`TestTheFirstCutAfterARecoveryNeedNotMakeAllItsVersions`, in internal/backup, is expected to fail. It counts the versions that the cut must make, since the long wait itself takes a starved machine.
