# CP3: a missing database started an empty store

**Found by** the tester of compaction and disks.

**How it showed.** The books were gone, and revoked tokens worked.

**Cause.** The counts of writes lay in the directory that was lost.

**Fix.** A node that has the only replica and an identity file must have both databases.

**Cost.** None.

**Test.** `TestALoneNodeDoesNotStartWithoutItsDatabase`.
