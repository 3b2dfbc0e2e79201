# XH1: a confirmed change of nodes was forgotten at a restart

**Found by** a tester of the fix for XA1, on real processes.

**How it showed.** While every running node had a group that waited for a dead one, a node was added. After a restart no node knew of it, and repeating the command hung.

**Cause.** [XA1's fix](XA1-an-old-disk-revived-a-group-during-a-removal.md) puts off saving a layout while a group is guarded. The change was in its group's log, but was adopted only when first applied.

**Fix.** A node adopts the last logged layout at each start.

**Test.** `TestAChangeOfNodesOutlastsARestartWhileGroupsWait`.
