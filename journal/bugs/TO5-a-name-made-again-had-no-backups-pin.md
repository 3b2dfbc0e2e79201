# TO5: a book under a name that the backup had as deleted was not recovered exactly

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A name was deleted, a backup was made, and a new book was written under the name. After a restore somebody typed one line there.
All the book's laptops then fell back, and a paragraph was there twice.

**Cause.** That of KN4. Its fix gave the backup a pin on a new log, but not on a name that is made again.

**Fix.** The owner looks whether the cluster makes backups before it makes a deleted name again, and then pins the empty cut too.

**Test.** `TestTypingUnderANameThatTheBackupHasAsDeletedDoesNotSpoilItsRecovery`, in internal/backup.

**Cost.** One more read of the store, and two small entries.

**Attacked.** On real processes. The first case is exact. So it is with a restart before the name is made, with an import that makes it, for its comments, for a name that was deleted twice,
and with laptops of 1.0. One way was left, [TM2](TM2-a-late-laptop-made-a-name-without-the-backups-pin.md): a name that a late laptop makes again, after an earlier restore's recovery, got no pin.
