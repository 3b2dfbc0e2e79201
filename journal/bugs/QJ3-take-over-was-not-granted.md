# QJ3: `--take-over` was confirmed and not granted

**Found by** the tester of the operator's tools.

**How it showed.** After a trial with an archive of its own, a restored store was refused the real one for good.

**Cause.** The permission was dropped for a store that had begun a generation anywhere.

**Fix.** Each generation records which it follows. The permission is dropped only if it has been used.

**Cost.** None.

**Test.** `TestAStoreMayTakeOverAfterATrialWithAnArchiveOfItsOwn`.
