# FI12: a backup of large images swamped the store

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** The stores sent each image many times, grew to gigabytes, and the backup timed out.

**Cause.** 32 readers each fetched a whole log, the client asked again after 0.3 s, and every request was answered in full.

**Fix.** A read is not repeated while long messages keep arriving from a node that it went to, for up to 20 s. A backup fetches 8
attached logs at a time. A node leaves a read unanswered while 256 MiB wait for that connection. A restore had the same trouble
with its appends (1 GB took 95 s at 300 Mbit/s, and 1.8 GB on one node), and now has at most 4 MiB under way.

**Test.** `TestABackupFetchesEachImageAboutOnce`, in internal/backup; `TestAGigabyteOfImagesIsBackedUpAndRestoredOverSlowLinks`,
in internal/e2e. Both are slow.

**Cost.** A read that a node drops while it is sending other long answers is repeated later than before.
