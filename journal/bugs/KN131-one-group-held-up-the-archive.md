# KN131: a group with no quorum held up the archive of the rest

**Found by** the developer of the archive.

**How it showed.** Partitions went on saving, and were archived after 22 s, or not until the outage ended.

**Cause.** There were four. A pass waited out two timeouts of 10 s. It refused to leave a group out after any read had failed, which is how an outage begins under load,
or just after a tidying. And a new owner could not read the store's setting, if that was in the group.

**Fix.** A group counts as down after 3 s. A log of several pages is packed apart, so it is in the index whole or not at all. A tidying's result is taken over
only after a pass has heard every group. Each node remembers the setting.

**Cost.** One read in 10 s on each node, and up to 4 MiB more for each log that is being copied. `stet status` fails after 10 s of such an outage.

**Test.** `quorum_test.go` has one for each of the last three causes.

**What is left.** The group fails while the archive is over a round (20 s) behind, as in its own outage or first upload. Entries have then left the partition's log for files that cannot be read,
and a pass would pair old files with a log that does not continue them. Holding the trims would let an outage of the archive fill the log and stop all saving.
`TestAGroupThatFailsWhileTheArchiveIsBehindHoldsUpNoOther` is expected to fail. It first passed, and so showed a mistake in this fix: the scout still spoke for a group that was down.

**A second fix.** A pass that fails now still reads the partition's log into the packer's queue, while that has under 3 MiB. So an outage of the archive leaves no gap.
`TestAGroupThatFailsInAnOutageOfTheArchiveHoldsUpNoOther`. A new owner, a first upload and a full queue still do, which the marked test shows.
Our first form cleared `isDirty` before the manifest was published, and `TestLostAndLateUploadsAndStaleShippers` caught that.
