# BL2: on a full disk the engine ran out of memory, and lost what had been typed

**Found by** somebody attacking the fix for ED15.

**How it showed.** With the disk full, the engine died at the twentieth of 40 long manuscripts, under a sixteenth of its usual
memory. The edits that waited for the disk went with it. Offline, its own visits load every manuscript, so none need be opened.

**Cause.** Loading a manuscript makes a write, and [ED15](ED15-unloading.md)'s fix unloaded none whose write had failed.

**Fix.** One that has had no write and no edit since it was loaded is still as the disk has it, and is unloaded.

**Tests.** `TestManuscriptsAreUnloadedWhileTheDiskIsFull` in `web/internal/engine`, and "the engine survives many manuscripts while
the disk is full" in `web/test/slow/storage.test.ts`.
