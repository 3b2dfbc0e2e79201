# YK2: a short half is restored twice

**Found by** [comparing restores on two commits](../attacking-the-fixes-of-1.4.md), in 1 of 7,228 histories. It is open, and came with [pairing by identity](../which-block-is-which.md).

**How it shows.** Ann splits the last two Chinese characters off a line, and Ben rewords the next line. The comparison shows the half as deleted in one change, and as typed in another.
Restoring only the first doubles it, and restoring only the second drops it.

**Cause,** from reading. Fewer than four words, beside text that was replaced, are taken for a chance likeness unless one is unique. No fix has been tried.

**Test.** `TestRestoringASplitBesideARewordedLineDoublesNoWords` is expected to fail.
