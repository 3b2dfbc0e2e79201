# BS4: a disk from before a restore by release 1.0 could stop a group

**Found by** somebody attacking the fix for ST3, in the simulator.

**How it showed.** In the simulator, the earlier cluster had moved a group off the disk. With that disk back, the group's members waited at
their next start for a node that only the earlier cluster had. Nothing was lost, and emptying the disk ended it.

**Cause.** A tombstone says where a group went, but not in which history. Both clusters have the id 0 (BS1).

**Fix.** No group now leaves the first history while any node runs 1.0. So if all of a disk's replicas are in that history, the tombstones
that 1.0 wrote there are of it too. A node marks them as early when it starts, and the guard ignores early ones once the group has
moved on (`dateTombstones` in `raftstore/upgrade.go`).

**Test.** `TestTombstonesFromBeforeARestoreOfRelease1DoNotCount`.

**Cost.** A byte in tombstones, reports and statuses, which 1.0 ignores. BS1's protection begins only when the last node is upgraded.

**What stays an outage.** A disk with no replica at all is believed. It is just what a node leaves that was added under 1.0 after the
upgrade, and removed again. Its tombstones are then true, and to ignore them could start a group twice.

**Attacked.** What stays is [BD3](BD3-a-disk-with-only-tombstones.md). The obvious fix for it loses data.
