# AD5: with old disks, a cut that was never committed was compacted before the loss was noticed

**Found by** an independent auditor of the fixes, on real processes.

**How it showed.** As [AD2](AD2-an-uncommitted-cut-kept-every-state-out.md), but two disks were old and not empty. In one run five
laptops fell back with no base, and nine deleted words returned, although all were online.

**Cause.** Only a laptop can show that disks are old, which took 50 ms. The owner had compacted the cut by then. The hold after a
start covered the ordering of a cut, and not the compacting of one that was already in the log.

**Fix.** One rule, `holdsCuts`, covers both. It ends early for a manuscript that this owner has cut on request.

**Test.** `TestAnUncommittedCutWaitsForTheLaptopsThatCanShowOldDisks` in `internal/e2e`. It failed two times of three.

**Cost.** A cut that a restart interrupts is finished up to 20 s later.
