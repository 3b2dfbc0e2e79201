# HU3: servers disagreed about revocations that the store had lost

**Found by** a fresh reader who was attacking the fix for AC18.

**How it showed.** The store went back to old disks. A server that kept running still listed a revocation, and refused the token. One
that started later served it, and so did every cluster restored from a later backup.

**Cause.** A server kept what it had read, and told nobody. [AC18](AC18-restore-undoes-revocations.md) had rejected writing it back, lest
that spoil a store which waits for a restore.

**Fix.** It writes them back, once an owner has used the store. They are amendments, so that
[BA2](BA2-slow-clock-revokes-too-little.md)'s rule spares the tokens that have been issued since.

**Test.** `TestARunningServerGivesBackTheRevocationsThatTheStoreHasLost`, in internal/api.

**Cost.** Each running server may add its own copy, and lists both. If none has kept running, they are lost as before.
