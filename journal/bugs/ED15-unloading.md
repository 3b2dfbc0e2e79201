# ED15: the engine kept every manuscript in memory

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** With some 80 heavy books stored, and none open, it died of "out of memory" at each start.

**Cause.** Nothing but leaving unloaded a manuscript.

**Fix.** `web/internal/engine/visits.go`. Beyond a budget, a closed manuscript that has synced, and is all on the disk, is
unloaded. Each is visited again after every new connection or token, and every ten minutes, so its edits are sent, its pin
moves, and it is offered after a restore.

**Test.** "the engine survives many manuscripts…" and "manuscripts that do not fit in memory…" in `web/test/slow/storage.test.ts`.

**Cost.** Unloaded manuscripts open more slowly, and their pins lag.

**Attacked.** With a full disk, and with a service that answers no ask. Both filled the memory: [BL2](BL2-a-full-disk-filled-the-engine.md), [BL3](BL3-manuscripts-that-cannot-sync-stayed-loaded.md).
