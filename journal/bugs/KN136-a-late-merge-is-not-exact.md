# KN136: a late merge can order words otherwise (open)

**Found by** the developer who [traced words](../tracing-words.md). Of 500 random merges that an offline change follows, 493 have the exact text, or 369 with no pin.

**Tried.** Taking the later of two twins, in place of leaving both in doubt. The counts were the same, so twins are not the cause.

**Test.** `TestAnOfflineChangeAfterMergedMovesGivesTheExactText` is expected to fail.
