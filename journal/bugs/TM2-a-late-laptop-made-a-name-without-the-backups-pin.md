# TM2: a deleted name that a late laptop made again had no backup's pin

**Found by** a tester of the fixes to the store and the servers, on real processes. Two more ways were found by reading, and then shown by the test.

**How it showed.** After a restore, the end of its recovery and a new backup, a late laptop made a deleted name again. When that backup was restored and somebody typed there,
the book's laptops fell back, and a paragraph was there twice. A new name had no pin either if its owner had loaded it, say for a `GET`, just before the cluster's first backup.

**Cause.** That of KN4 and TO5. The owner learned that the cluster makes backups only when it loaded a new name, or was called to make a deleted one.

**Fix.** One rule, in internal/server/lives.go: while a manuscript does not exist and its owner knows of no backup, the owner looks before each call, writer's ask or offer that may make it.

**Not chosen.** Reading it once, when an owner starts, misses a first backup that begins later. Holding back every message for a look would queue the parts of a large offer.

**Test.** `TestEveryWayOfMakingAManuscriptGivesTheBackupItsPin`, in internal/backup.

**Cost.** Until a cluster's first backup, one more read of the store for each new manuscript.

**Attacked.** On real processes; nothing was found. The first case is exact. So is a restore of six names that were loaded before the first backup, and then made by a call, an import or a writer, also one of 1.0.
Before the fix none had the pin. All of 2,300 names that were made around a first backup had it. Laptops that raced to make 600 names, under kills and pauses, also beside 1.0, lost and repeated nothing.
