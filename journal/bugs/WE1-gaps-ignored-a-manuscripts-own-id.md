# WE1: gaps ignored a manuscript's own recovery id

**Found by** a developer, by reading, and then shown in one process.

**How it showed.** A book's recovery was ended by name, its latest entries became unreadable, and a loss was reported. Its gap was then given up, but it still could not be read from the store.
When entries were lost a second time, it did not wait for the laptop that had them.

**Cause.** Since [TO7](TO7-a-loss-within-a-recovery-kept-its-date.md) such a book has a recovery id of its own, and its file may never have had the cluster's. `internal/server/gaps.go` looked only for the cluster's,
both to tell that a gap was given up and to tell that a new gap needs a new recovery.

**Fix.** Either id counts.

**Test.** `TestGapsGoByAManuscriptsOwnRecoveryID`, in internal/backup.

**Cost.** One more read of the store while some manuscript has a gap. A check of a backup knows no such ids, so it may still say, truly, that the edits of a gap that was just given up are missing.

**Attacked** only by reading, which found nothing. A gap takes a malformed note in the partition's log, and that was not made on real processes.
