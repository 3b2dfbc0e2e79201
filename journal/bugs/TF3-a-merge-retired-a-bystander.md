# TF3: a merge retired a laptop that was merged already

**Found by** a tester of the fix for [NB3](NB3-merged-edits-of-many-runs-are-sent-again.md), on real processes. That fix caused it.

**How it showed.** Ben typed in eleven starts after a backup. After the recovery he returned, was merged, and went on offline. Ann's later merge retired him, though it brought in only
her own word. He fell back, and a paragraph was there twice.

**Cause.** The merge took a laptop's edits to be brought in if the offered state counted more of them than this log does. But this log never counts those that an earlier merge has brought in.

**Fix.** A merge retires no laptop whose last edit is the same in its base as in the offered state. It brings in nothing of that laptop's, so it cannot double anything.
The last edit's stamp is in the row however many writers are forgotten.

**Test.** The story `recovery-merge-spares-a-laptop-that-is-merged-already`.

**Cost.** None is added. NB3's remains for a laptop of which a merge does bring in edits.

**Attacked.** On a real server the bystander keeps its pin after 4, 11 and 20 starts, and NB3's stories still have each paragraph once. A tester found nothing.
