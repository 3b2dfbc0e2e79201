# WA1 (also WC1): founders whose disks had been replaced started moved groups again, empty

**Found by** a tester of the core and a tester of the operator's tools, independently, on real processes.

**How it showed.** Three founders grew to six nodes, and each founder's disk was replaced in turn, by the documented steps. After a power cut the founders came up
5 s before the others. Saved books read 404, two groups ran under one number, and imports that were confirmed meanwhile were lost for good. 1.0 did not do this.

**Cause.** ST2's fix. An emptied founder drops the replicas that it has founded once it learns that the nodes have changed, but leaves no tombstone.
At its next start it founded them again, since it went by the layout on its command line, which is always the first.

**Fix.** It goes by the layout on its disk. [WA2's rule](WA2-an-old-disk-revived-a-moved-group.md) covers this case too.

**Test.** `TestFoundersWithReplacedDisksDoNotFoundAMovedGroupAgain` fails on all five seeds without the two fixes. Both testers' scripts pass.

**Cost.** A restart no longer starts a wholly lost group by accident; see [WA4](WA4-a-store-did-not-come-back-after-three-lost-disks.md).

**Attacked.** A tester who did not write the fix read it and ran the first script again on six real nodes. It passed, and no run of the attacks on WA2 and WA4 showed a founder starting a moved group
by itself. Clusters that 1.0 founded were not tried.
