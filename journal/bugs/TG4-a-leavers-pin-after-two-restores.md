# TG4: a leaver's pin stayed after two restores, if the clocks disagreed

**Found by** the simulator.

**How it showed.** In about one of 1,000 simulated runs with `-dense` (seeds 2248 and 2879, and 281 with `-ties`, at the time). A laptop left a manuscript that an
older backup had brought back. A newer backup was then restored, and the laptop's pin stayed, and with it deleted text. Nothing was lost.

**Cause.** [BB1](BB1-a-repeated-leave-retired-a-copy.md)'s first fix took a grant that was dated after the leaver's last for a copy's. Dates never fall along one log. But the
leaver had not read the newer backup's branch, where a clock had dated its grant 2 s later than its last.

**Fix.** No date decides any more: see [SX1](SX1-a-held-up-ask-took-a-pin.md).

**Test.** `TestALeaversPinIsReleasedThoughAnotherBackupDatesItsGrantLater` in `internal/owner`.
