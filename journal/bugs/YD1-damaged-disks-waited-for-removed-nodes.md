# YD1: damaged disks waited for good for nodes that had long been removed

**Found by** a tester of the fix for XH3, on real processes.

**How it showed.** In a cluster that had once replaced two nodes, all three disks lost the ends of their logs. No book answered again.

**Cause.** [XH3's fix](XH3-a-frozen-node-revived-a-group-during-a-removal.md) waits for removed nodes if no active one has data. A salvaged replica counts as blank, though it has nearly everything.

**Fix.** A replica that has applied entries has data.

**Test.** `TestSalvagedReplicasDoNotWaitForRemovedNodes`. The tester wrote the fix, and ran both of its cases and XH3's with it.

**Also found (YD2),** and kept as a cost of XH3's fix: if two disks are lost while the third node is being removed, such a cluster waits until `--trust-disk`. Nothing is lost.

**Attacked.** On real processes, by another tester. Both cases pass, as do XA1's and XH3's. With logs that were short by 2 to 20 kB, the store did as it had before XH3's fix.
But an old disk that is also damaged could again revive a group during a removal ([YE1](YE1-an-old-and-damaged-disk-revives-a-group.md)).
