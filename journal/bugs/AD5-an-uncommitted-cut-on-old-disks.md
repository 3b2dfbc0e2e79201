# AD5 (open): with old disks, a cut that was never committed is compacted before the loss is noticed

**How it shows.** As [AD2](AD2-an-uncommitted-cut-kept-every-state-out.md), but two disks are old and not empty. In one run five
laptops fell back with no base, and nine deleted words returned, although all were online.

**Cause.** Only a laptop can show that disks are old, which took 50 ms. The owner had compacted the cut by then. The hold after a
start (`awaitsLaptops`) covers the ordering of a cut, and not the compacting of one that is already in the log.

**Test.** `TestAnUncommittedCutWaitsForTheLaptopsThatCanShowOldDisks` in `internal/e2e`, marked as expected to fail. It failed two times of three.

**A way to fix it.** Apply that hold in `cutToCompact` too. With that the test passed three times of three.
