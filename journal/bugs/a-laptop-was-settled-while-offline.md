# A Go laptop said that it was settled after it had hung up

**Found by** a developer: the tests' `sync()` returned before co-editors' edits had come, about once in 60 runs on a busy machine.

**Cause.** A manuscript hears of a connection's end only after any task that has been handed out. A caller waited for a task that ran, but not for one that had yet to begin.
So `Status` and `WaitSynced` spoke of the old connection. This was found by reading, and then forced; the rate under load was not measured again.

**Fix.** A manuscript with no channel is neither following nor settled.

**Cost.** One look-up for each status.

**Test.** `TestALaptopThatHasGoneOfflineIsNotSettledThoughATaskIsDue`.
