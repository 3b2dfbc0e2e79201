# X6: with three replicas, one node down and another restarted is an outage (open)

**Found by** the design of the restart check.

**Why it stays.** A is down, B has restarted, and C has kept running. A and B may have confirmed a write that C lacks, and B may now have an older disk. B and C see exactly the same as if nothing
were missing. So going on would break the promise about old disks. The archive cannot vouch for B either: it is written after a write is confirmed, and so may lack the same one.
Five replicas do not have the problem.

**Test.** `TestANodeMayRestartWhileAnotherOfThreeIsDown`, which is expected to fail.
