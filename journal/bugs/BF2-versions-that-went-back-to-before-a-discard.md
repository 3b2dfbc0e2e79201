# BF2: the sweep erased every version once a part of the store had gone back to before a discard

**How it showed.** A name had been deleted and used again, and its text was later discarded. The group that holds its file and versions went back to before
the discard, and the partition's log did not. The sweep erased all the versions, also named ones from long before what the store had lost.

**Cause.** The sweep of [FJ1](FJ1-versions-that-release-1-left.md) took the owner's seal as proof that the versions were marked. The seal is in the other group.

**Fix.** The sweep also waits until the file has the erasure's snapshot, since a file and its versions go back together. An owner that writes that snapshot
a second time marks the versions first.

**Test.** `TestTheSweepSparesVersionsThatHaveGoneBackToBeforeADiscard`, in internal/api.

**Cost.** None.
