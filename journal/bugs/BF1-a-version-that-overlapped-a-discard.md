# BF1: a version that was saved during a discard could be swept

**Found by** somebody attacking the fix for FJ1.

**How it showed.** A discard had begun, and somebody erased the manuscript's versions. A named version that was then saved across the
discard got 201, was never listed, and was erased by the sweep.

**Cause.** With the first fix for [FJ1](FJ1-versions-that-release-1-left.md), a version lived through a discard only if it was marked, and a new one took the mark from
the others. With none left there was no mark to take. The owner had nothing to mark either, so it did not move the log, and the late append went through.

**Fix.** That part of FJ1's fix was undone: no sweep judges a living manuscript's versions by its erasures.

**Test.** `TestAVersionThatOverlapsADiscardIsRefusedOrKept`, in internal/api.

**Cost.** None.
