# UC3: a listed version has words that were erased on old disks (open)

**Found by** a tester of [TV3](TV3-an-erasure-on-old-disks.md)'s fix, on real processes. That fix did not cause it.

**How it shows.** A long passage is deleted, and the cluster comes back on old disks that still have it. The operator erases all versions.
A laptop then brings the deletion back, and the adoption makes a 30-day version with the passage. Erasing once more is the remedy.

**Cause.** The erasure is noted for the log's branch at that time. On old disks the new branch begins later, so the adoption does not see the note.

**Tried.** No fix was tried. It was found in the last half hour, and a rule that holds across branches decides whether a large deletion keeps its only version.
There was no time left to have that attacked.

**Test.** `TestNoVersionHasErasedWordsWhoseDeletionOldDisksHadLost`, in internal/backup, is expected to fail.
