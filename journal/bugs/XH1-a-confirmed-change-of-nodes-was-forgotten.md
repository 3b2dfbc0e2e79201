# XH1: a confirmed change of nodes was forgotten at a restart

**Found by** a tester of the fix for XA1, on real processes.

**How it showed.** While every running node had a group that waited for a dead one, a node was added. After a restart no node knew of it, and repeating the command hung.

**Cause.** [XA1's fix](XA1-an-old-disk-revived-a-group-during-a-removal.md) puts off saving a layout while a group is guarded. The change was in its group's log, but was adopted only when first applied.

**Fix.** A node adopts the last logged layout at each start.

**Test.** `TestAChangeOfNodesOutlastsARestartWhileGroupsWait`.

**Attacked.** On real processes, by a tester who did not write the fix. The first script passes, for an addition and a removal. So do repairs of one and two damaged disks after a change of nodes,
a founder's new address, 1.0's disks, and `restore --data`. Nothing was found.
