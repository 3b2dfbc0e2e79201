# EO5: a freeze wiped the undo history

**Found by** the tester of the clients.

**How it showed.** After a lone tab had been frozen, `undo()` did nothing.

**Cause.** The steps are in the engine's memory, and a freeze ended the engine.

**Fix.** [A lone tab wakes with its engine](../fencing-tabs.md). The steps are still lost when the engine moves to another tab, whether its own was closed or frozen.

**Test.** `web/test/frozen-tabs.test.ts`, "a lone tab that was frozen…".
