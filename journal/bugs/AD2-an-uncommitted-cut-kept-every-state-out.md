# AD2: a cut that was never committed kept every laptop's state out

**Found by** an independent auditor of the fixes, on real processes.

**How it showed.** In two of the audit's first three runs with lost disks, one manuscript was never adopted. Its writers waited
until all laptops were back, and then each fell back with no base. Deleted words returned.

**Cause.** The surviving node had been cut off while it led, and had ordered a cut. The new owner compacted it. The file then began
after the point at which the lost log had forked, so no offered state descended from anything in it.

**Fix.** During a recovery after a loss, a cut that is not yet compacted stays so (`cutToCompact` in `server/maintain.go`).
With old disks the recovery begins too late for that: see [AD5](AD5-an-uncommitted-cut-on-old-disks.md).

**Test.** `TestTheRecoveryIsExactThoughTheSurvivorHasAnUncommittedCut` in `internal/e2e`. It failed three times of three without the fix.

**Cost.** That cut frees nothing until the recovery ends.

**Attacked.** With old disks it remained, as AD5, which is now fixed.
