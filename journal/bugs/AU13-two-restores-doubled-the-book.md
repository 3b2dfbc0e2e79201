# AU13: two overlapping restores doubled the book

**Found by** the outside audit of 1.0, on real processes.

**How it showed.** A discarding restore overlapped another restore, and the text was there twice.

**Cause.** The discarding one inserted its version whatever had been written since its reset.

**Fix.** A restore goes ahead only in the life that it meant, so of two discards one gets 503. If the ledger shows that another
import or restore has edited since the discard, the discarding one compares with the present text, as a plain restore does. What
only co-editors have sent meanwhile stays, as before.

**Test.** `TestTwoRestoresLeaveTheBookOnce`, in internal/e2e.

**Cost.** None.

**Attacked.** The same restore of a version, before and after a restore of the cluster, found [HU1](HU1-an-import-repeated-after-a-restore.md).
