# BF1: a version that was saved during a discard could be swept

**How it showed.** A discard had begun, and somebody erased the manuscript's versions. A named version that was then saved across the
discard got 201, was never listed, and was erased by the sweep.

**Cause.** Since [FJ1](FJ1-versions-that-release-1-left.md), a version lives through a discard only if it is marked, and a new one takes the mark from
the others. With none left there was no mark to take. The owner had nothing to mark either, so it did not move the log, and the late append went through.

**Fix.** Carrying the versions over moves their log unless it has the mark. The late version starts again, and its check refuses it.

**Test.** `TestAVersionThatOverlapsADiscardIsRefusedOrKept`, in internal/api.

**Cost.** One more write in such a discard.
