# QC5: a node with a lost disk never returned, if those that it had joined were gone

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** All three founders were replaced. One of the new nodes lost its disk, and was started as before. It never listened, and logged nothing.

**Cause.** An empty node learned who it is only from the nodes in `--join`, and waited for those in silence.

**Fix.** After 10 s without an answer it says so, and takes the layout from a node that calls it. The caller must have it as a member, and have or once have had an address in `--join`.
Its replicas then pass the same checks as those of any empty node.

**Cost.** Such a start takes 10 s more.

**Test.** `TestANodeWithALostDiskReturnsThoughThoseThatItJoinedAreGone`.
