# HV6: a laptop believed in a merge that had been lost, and dropped saved edits

**Found by** a fresh reader who was attacking the fix for HU2.

**How it showed.** A laptop was told that its state had been merged, and went offline or was made to wait. The cluster was restored again.
The laptop then replayed only its unsent edits, and told its user that the others had been merged. They were only in its copy.

**Cause.** The answer held for as long as the laptop stood at the same place, whichever log it then met.

**Fix.** The answer names a place at which the log has the merge. A laptop that meets a log without that place offers again.
Forgetting the answer at each new session would have been simpler, but long books that take turns on one link could then offer for ever.

**Test.** `TestALaptopOffersAgainIfItsMergeHasBeenLost`, in internal/replica.

**Cost.** The place goes at the start of that refusal's reason, which 1.0 ignores.

**Attacked.** Random runs of restores, losses and deletions, with ledgers that forget all but one term. In 2,050 runs one word was there twice
without a mark, after ten restores; its cause was not found. The few words that were lost were all in runs with deletions.

**Attacked.** By reading: a log that has lost the merge is asked again before any fallback. Nothing came of it.
