# LD1: one wrong clock could date a recovery so that it never began, or never ended

**Found by** a developer who followed a lead from the outside review of 1.0.

**How it showed.** By following a lead. A store node that reported a loss dated the recovery by its own clock. A month slow, the recovery
was over at once, so laptops could not bring the lost edits back. A month fast, a second report replaced the recovery that was under way, and
`stet recovery --end` did not end it. `stet restore` on a machine whose clock was never set began no recovery either. This breaks D15.

**Cause.** [SY27](SY27-one-wrong-clock.md) compared clocks for ending a recovery, but not for beginning one. New machines, which are what
a loss brings, are the likeliest to have the wrong time.

**Fix.** A node reports a loss only by a time on which two clocks agree. A restore takes the backup's time if its own is earlier.
A recovery whose end is its start is over by every clock.

**A failed attempt.** I first had the node's owner compare the clocks. But an owner cannot start until the loss has been reported, so
`TestRunningOwnersJoinARecovery` hung. A node now tells the time from its very start.

**Tests.** `TestANodeWithAWrongClockDatesARecoveryByTheOthers`, `TestARestoreByAClockThatWasNeverSetBeginsARecovery` and
`TestARecoveryThatAFastClockHasDatedCanBeEnded`.

**Cost and limits.** A loss can be reported a moment later, or 20 s if no two clocks agree.

**Attacked.** A slow clock on the restoring machine still shortened the recovery by the backup's age, which gave [BK2](BK2-a-slow-clock-ended-a-restores-recovery.md).
By reading, a backup that a fast clock has dated makes the recovery longer, until an operator ends it.
