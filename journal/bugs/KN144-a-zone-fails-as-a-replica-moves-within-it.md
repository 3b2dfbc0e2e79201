# KN144: a zone fails just as a replica passes between two of its nodes (open)

**Found by** [the design of zones](../zones-and-healing.md). The simulator now shows it, by cutting the zone off when a group has four voters.

**Cause.** For the length of one commit the voters are a1, a2, b and c, and b and c are no majority. Nothing is lost.

**What was considered.** Removing first leaves b and c, so two zones are indispensable in place of one. Joint consensus would close the gap, but the restart check's argument, its
reports and the stored members all assume one set of voters. It was not built.

**Test.** `TestAZoneMayFailAsAReplicaMovesWithinIt`, which is expected to fail.

**Removing first was then built,** for only those moves that would make a zone indispensable. The marked test passed. But `TestDeadNodesAreReplacedWithinTheirZones` and
`TestAnyZoneMayFailWithFiveReplicas` failed: for 220 ms a group had two voters, or two of four in one zone. It was undone.
