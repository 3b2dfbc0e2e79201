# SX7: a new voter looked like an emptied disk, so a loss was reported

**Found by** the simulator, in a long run of the store alone.

**How it showed.** On d23a6b9, store seed 69054 reported a loss with "empty disks=2", four seconds after a change of nodes. Only one disk had been emptied, and nothing
was lost. That would have begun a recovery of 14 days.

**Cause.** A replica that starts empty notes on its disk that it is blank, until its log reaches its floor. A new node was made a voter with that note still there.
It had crashed, and an old voter was removed. When another disk was emptied, two of three voters were blank. There were two ways to get there:

- The note was removed only at the next tick, up to 100 ms after the node had synced and acknowledged all that it needed. The seed's node crashed in between.
- The leader promoted a learner that had all the *committed* entries, but a floor also covers uncommitted ones. The new test found this one, with slow disks, once the first was fixed.

**Fix.** No learner is promoted while its disk is blank. The note goes in the same write as the entries that make it untrue. Until then the replica marks its
acknowledgements, and the leader waits for an unmarked one. What counts as blank, what counts as a loss, and whom a replica may vote for are as before.

**Test.** `TestANewVoterIsNotTakenForAnEmptiedDisk` in `internal/lab/sim`. Without the fix both of its cases fail, and with only the first half the second does.
The seed passes on d23a6b9 with the fix, but plays differently. With the first half applied to the one replica alone, it plays the same up to the report, makes none, and passes.

**Cost.** Seven bytes in each acknowledgement from a blank disk, and a promotion may wait for the entries that were under way. Release 1.0 neither marks nor reads the mark,
so a group whose leader or learner is of 1.0 promotes as before.

**What is left** is that case. `TestANewVoterIsNotTakenForAnEmptiedDiskBesideRelease1` hides the mark, and is expected to fail. It cannot be mended from this side:
a leader of 1.0 promotes whoever acknowledges, a learner gets entries only by acknowledging, and one of 1.0 does not say when its note has gone. It costs a needless recovery, and no data.

**Attacked.** On real processes, a node was replaced 168 times: idle, under load, and with nodes of 1.0. The newcomer was often killed as it joined, and about half the time another disk
was emptied too. No loss was reported, and no saved word was lost. One change beside 1.0 did not finish: the leaving node, of 1.0, stopped answering and logged nothing, and a group waited for it.
Why is not known, and 80 more such changes did not repeat it. No run shows that it met the narrow moment that the fix closes.

**Closed in 1.2** by [refusing old programs](../one-full-stop.md).
