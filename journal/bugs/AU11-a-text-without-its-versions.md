# AU11: a backup could hold a text without its versions and images

**Found by** the outside audit of 1.0, on real processes.

**How it showed.** A manuscript was deleted while a backup ran. The backup restored its text alone.

**Cause.** Every text was read first, and the attached logs last.

**Fix.** Each manuscript's logs are read right after its text, and then its file's head again. A deletion reaches the file before
it clears anything, so if the head shows none, the logs are whole. Otherwise the manuscript is read again. Up to 8 MiB of its logs
are held back for that; if more have already been written, the backup fails and says why.

**Test.** `TestABackupHasEachTextWithItsVersionsAndImages`, in internal/e2e;
`TestAManuscriptThatIsDeletedWhileItIsReadIsReadAgain`, in internal/backup.

**Cost.** One or two more small reads for each manuscript. A backup fails if a manuscript with over 8 MiB of images is deleted or
discarded just while it is read. That breaks no promise: it says so, older backups are kept, and a schedule tries again within a minute.

**Attacked.** The failure with over 8 MiB now has a test, `TestABackupFailsRatherThanPairATextWithClearedVersions`. A deleted name could be
paired with its next manuscript's versions (BV5).
