# FI10: a backup of an emptied cluster became the newest, and pruned the good ones

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** The disks were lost, the nodes restarted empty, and the schedule backed up nothing, successfully. Two runs with
`--keep 2` deleted every backup that had the book.

**Cause.** Nothing tied a series to its cluster.

**Fix.** A cluster is known by a hash of its recovery key, which every backup has and a restore keeps. `stet backup` compares the
start of the new stream with the newest backup at the destination, or the file that it would replace, and stores nothing if they
differ. An encrypted backup has the hash in a stanza of its age header, which needs no key to read and which decryption ignores.
So there is no file beside the series that could be lost or fall behind.

**Test.** `TestABackupOfAnEmptiedClusterDoesNotDisplaceTheGoodOnes` and `TestOnlyTheSameOrARestoredClusterContinuesASeries`, in
cmd/stet.

**Cost.** The command must be able to read at its destination. Encrypted backups of 1.0 do not say whose they are, so such a
series is guarded less well until its first new backup (BV8).

**Attacked.** An encrypted series of 1.0 was not guarded (BV8). A destination that is a symbolic link is refused.
