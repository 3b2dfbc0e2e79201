# XA2, XA3, XA4: a trusted disk started a live group again, empty

**Found by** a tester of the attempt at [WA4](WA4-a-store-did-not-come-back-after-three-lost-disks.md), on real processes.

**How they showed.**

- XA2. `--trust-disk`, while nodes that were being removed were paused, started their groups again. Both copies then ran for good, and saved books read 404.
- XA3. Nodes that were trusted within two seconds started one group in different histories, and it elected for ever.
- XA4. A node that had asked after a group in vain kept an empty replica, and never asked again.

**Cause.** That attempt let a trusted disk start a group of which no active node had anything.

**Fix.** It was undone. An outage after three lost disks is the lesser harm.

**Test.** `TestATrustedDiskDoesNotStartAGroupThatRemovedNodesStillHold`. XA3 and XA4 were only in the code that is gone.

**Attacked.** XA2's script passes on real processes: no split, and nothing lost. Those of XA3 and XA4 were not run again.
