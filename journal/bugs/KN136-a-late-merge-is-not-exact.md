# KN136: a late merge can order words otherwise (open)

**Found by** the developer who [traced words](../tracing-words.md). Of 500 random merges that an offline change follows, 493 have the exact text, or 369 with no pin.

**Tried.** Taking the later of two twins, in place of leaving both in doubt. The counts were the same, so twins are not the cause.

**Test.** `TestAnOfflineChangeAfterMergedMovesGivesTheExactText` is expected to fail.

## AU4

An independent audit once found two letters out of order with their neighbours, after a whole cluster was lost and restored from its archive. Nothing was doubled. Its record is gone, and the same faults,
played again on real processes, showed nothing wrong. So it is not traced, and has no test of its own. A late merge is the only known cause that fits.
