# QJ2: one node with a new archive served old disks

**Found by** the tester of the operator's tools. The first fix for OT11 had caused it.

**How it showed.** Midway through a change of place, old disks came back. The changed node served them, and a revoked token worked.

**Cause.** Its witness compared the store with its own, empty place.

**Fix.** The witness chooses its archive as the shipper does: the store's, unless the nodes agree on another.

**Cost.** None.

**Test.** `TestOneNodeWithANewArchiveDoesNotVouchForOldDisks`.

**What failed.** At first the old place could refuse a changed node. Nodes that restarted in turn could then never leave an archive that another cluster had taken.
`TestNodesThatRestartInTurnCanLeaveAnArchiveThatAnotherHasTaken`.
