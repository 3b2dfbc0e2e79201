# LM4: a node was copied to for ever

**Found by** the tester of the cluster's limits. It is the repeated copies of SD1.

**How it showed.** A node with an empty, slow disk was not ready after three minutes. It had taken 12 copies of its 6 groups. At full size, 120 groups were copied before any fault.

**Cause.** The leader kept its log for only 2.5 s after each request for a chunk, and otherwise 8 MiB of it. So what was logged during a copy was gone when the copy ended.
A new leader knew nothing of a copy. And a member that fell 8 MiB behind needed one, however large its group.

**Fix.** The member tells whoever leads, at each tick, until it has caught up or [stops gaining](VC1-a-slow-member-stopped-erasure-on-sound-nodes.md). The log is kept for it while that is shorter than a copy.
A member that is merely behind gets the same, within a budget for the node and the usual age.

The first try counted a new learner as copying. The log was then kept from before it had joined, so its copy could never begin. The simulator's seeds showed that at once.

**Cost.** Up to about 256 MiB more on each node while a member is behind. While one takes a copy, up to the group's size and 64 MiB, which had no bound.

**Tests.** `TestACopyIsNotBegunAgain`, `TestAMemberThatFallsBehindInALargeGroupNeedsNoCopy`.
