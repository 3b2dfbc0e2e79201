# TG4 (open): a leaver's pin stays after two restores, if the clocks disagree

**How it shows.** In one of 500 simulated runs with `-ties -dense` (seed 281, at the time). A laptop left a manuscript that an older backup had brought back.
A newer backup was then restored, and the laptop's pin stayed, and with it deleted text. An operator can retire it. Nothing is lost, and guards play no part.

**Cause.** [BB1](BB1-a-repeated-leave-retired-a-copy.md)'s fix takes a grant that is dated after the leaver's last for a copy's. Dates never fall along one log. But the
leaver had not read the newer backup's branch, where a clock had dated its grant 2 s later than its last.

**No fix was tried.** Going by the numbers of asks alone is BB1 again, and its page says why an exact rule is out of reach.

**Test.** `TestALeaversPinIsReleasedThoughAnotherBackupDatesItsGrantLater` in `internal/owner`, marked as expected to fail.
