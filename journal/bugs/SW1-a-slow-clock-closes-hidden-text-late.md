# SW1: under a clock that is behind, hidden text closes late (halved)

**Found by** a developer.

**Cause.** A cut counts 200 s after the last that did. A new owner measured that by its own clock from a time that another's had written, and so could wait 400 s.

**Fix.** That cut was surely before this owner first saw it. So a cut also counts 200 s after then.

**What is left.** It can still be 200 s late. To count a cut sooner could shorten the ten minutes of an exact undo.

**Test.** `TestAnOwnerWhoseClockIsBehindWaitsOneStepAtMost`. `TestAnOwnerWhoseClockIsBehindCountsACutWhenItIsDue` is expected to fail.
