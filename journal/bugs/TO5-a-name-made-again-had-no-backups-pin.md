# TO5: a book under a name that the backup had as deleted was not recovered exactly

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A name was deleted, a backup was made, and a new book was written under the name. After a restore somebody typed one line there.
All the book's laptops then fell back, and a paragraph was there twice.

**Cause.** That of KN4. Its fix gave the backup a pin on a new log, but not on a name that is made again.

**Fix.** The owner looks whether the cluster makes backups before it makes a deleted name again, and then pins the empty cut too.

**Test.** `TestTypingUnderANameThatTheBackupHasAsDeletedDoesNotSpoilItsRecovery`, in internal/backup.

**Cost.** One more read of the store, and two small entries.
