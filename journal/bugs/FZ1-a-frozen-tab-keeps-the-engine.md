# FZ1: while the leading tab was frozen, another tab's edits did not reach the disk

**Cause.** A browser freezes a tab's worker with it, and lets that keep the engine's lock.

**Fix.** A tab ends its worker on the `freeze` event, and starts another on `resume`. It keeps its own lock, so a frozen follower's stored session still goes on exactly.

**Rejected.** Leaving altogether, as on `pagehide`: a follower would lose that session. Stealing the lock from an engine that is silent: a slow one looks the same,
and nothing would keep its late writes from the database.

**What is not shown.** The test sends the two events itself, since DevTools did not reliably freeze a tab that it was driving. A browser that suspends a tab with no event is not covered.

**Since then** that fix has caused EO2 to EO5, and [a fence in the database](../fencing-tabs.md) has replaced it.

**Test.** `web/test/frozen-tabs.test.ts`, which freezes tabs for real.
