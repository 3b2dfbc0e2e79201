# SY24: a Go laptop could never leave a deleted manuscript

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** `Leave` failed, and the text stayed on the disk for good.

**Cause.** Leaving needed the owner to log it.

**Fix.** A leaver that is told Deleted, and has nothing unsent, has left. With unsent edits `Leave` still fails and keeps
them, and the new `Discard` is the way to give them up.

**Test.** `TestALaptopCanLeaveADeletedManuscript` and `TestUnsentEditsToADeletedManuscriptStayUntilTheyAreDiscarded` in
`client`.
