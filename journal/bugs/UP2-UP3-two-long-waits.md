# UP2 (open), UP3: two long waits in the audit

**Found by** the independent audit, on real processes, on a machine with a load of 300 to 500. Nothing was lost in either run.

**UP2.** In `make audit-recovery SEED=42002`, the first cut after the recovery took four minutes, where the audit waits 90 s. Its node got 36 s of processor time in all, so
it was probably starved. No stacks were taken. Seed 42011 passed at a lower load.

**UP3.** In `make audit-browser SEED=42007`, a tab waited 123 s for `saved()`. That also waited for what other tabs of the laptop typed later, as it did in 1.0.
[That is fixed](UP3-saved-waited-for-other-tabs.md).

**Tried.** Nothing yet for UP2, which has no test.
