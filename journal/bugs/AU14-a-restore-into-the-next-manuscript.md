# AU14: a restore wrote a deleted manuscript's text into the next one

**Found by** the outside audit of 1.0, on real processes.

**How it showed.** While a restore read its version, the manuscript was deleted and made again. The new one got the old text.

**Cause.** The restore edited whichever manuscript had the name.

**Fix.** In its turn it checks that `Ledger.Life` is the one that it read the version under, or the one that its own discard
began. Otherwise it answers 503.

**Test.** `TestARestoreSparesTheNextManuscript`, in internal/e2e.

**Cost.** None.

**Attacked.** An import wrote its comments into the next manuscript (BV4).
