# NB3: edits of many runs were sent again after a merge

**Found by** somebody whose role is not recorded.

**How it showed.** As in [BR4](BR4-merged-edits-are-sent-again.md)'s second way, but Ben had typed in over eight runs before he pushed. His paragraph was there twice, and nobody was told.

**Cause.** The merged state had forgotten the writer at which Ben's stream ends in this log. That counted as a stream that had gone another way.

**Fix.** In that doubt the merge retires the laptop.

**Test.** The story `recovery-merges-edits-that-many-runs-have-typed`.

**Cost.** A laptop whose stream did go another way may be retired too, and then falls back.

**Attacked.** A tester repeated it on a real server: the paragraph is there twice without the fix, and once with it. At first it also retired a laptop
of which the merge brought in nothing: [TF3](TF3-a-merge-retired-a-bystander.md).
