# BS4 (open): a disk from before a restore by release 1.0 can stop a group

**How it showed.** In the simulator, the earlier cluster had moved a group off the disk. With that disk back, the group's members waited at
their next start for a node that only the earlier cluster had. Nothing is lost, and emptying the disk ends it.

**Cause.** A tombstone says where a group went, but not in which history. Both clusters have the id 0 (BS1).

**Why it is open.** Tombstones could carry their history. But one that a node of 1.0 writes in the middle of an upgrade would look just like
a foreign one, and to ignore a true tombstone can start a group twice. An outage is the lesser harm.

**Test.** `TestTombstonesFromBeforeARestoreOfRelease1DoNotCount`, marked as a known bug.
