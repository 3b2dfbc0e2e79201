# HV2: an adoption doubled what two merges had brought in

**Found by** a fresh reader who was attacking the fix for BR1.

**How it showed.** Ann's state had a paragraph by a merge. After a second restore, Ben's laptop brought the same one in by another merge,
and Ann's state was then adopted. The paragraph was there twice, with no mark.

**Cause.** [BR1](BR1-an-adoption-doubles-a-merge.md)'s fix compared the places of the two states. Text that has come by a merge shows in no place.

**Fix.** No merge is logged again. Once there has been one, further states are merged too. That replaces BR1's comparison.

**Test.** `TestTwoMergesOfOneLostLogAddAParagraphOnce`, in client.

**Cost.** After one merge in a recovery, a state of an unrelated lost log no longer comes back exactly.

**Attacked.** Random runs of restores, losses and deletions, with ledgers that forget all but one term. In 2,050 runs one word was there twice
without a mark, after ten restores; its cause was not found. The few words that were lost were all in runs with deletions.
