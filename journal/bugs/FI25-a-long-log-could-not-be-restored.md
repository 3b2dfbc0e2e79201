# FI25: a sound backup with a long log could never be restored

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** With 15,000 revocations and slow disks, every try ran out of time.

**Cause.** A whole log had one deadline of a minute.

**Fix.** Each append has its own.

**Test.** `TestABackupWithManyRevocationsCanBeRestored`, in internal/backup.

**Cost.** None.
