# BF2: the sweep erased every version once a part of the store had gone back to before a discard

**Found by** somebody attacking the fix for FJ1.

**How it showed.** A name had been deleted and used again, and its text was later discarded. The group that holds its file and versions went back to before
the discard, and the partition's log did not. The sweep erased all the versions, also named ones from long before what the store had lost.

**Cause.** The sweep of [FJ1](FJ1-versions-that-release-1-left.md) took the owner's seal as proof that the versions were marked. The seal is in the other group.

**Fix.** That part of FJ1's fix was undone: no sweep judges a living manuscript's versions by its erasures.

**Test.** `TestTheSweepSparesVersionsThatHaveGoneBackToBeforeADiscard`, in internal/api.

**Cost.** None.
