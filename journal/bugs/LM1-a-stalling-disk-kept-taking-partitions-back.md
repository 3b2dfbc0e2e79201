# LM1: a stalling disk kept taking its partitions back

**Found by** the tester of the cluster's limits. It is the flapping of SD1.

**How it showed.** One node's syncs hung for 3 s in each 15. Six stalls caused 96 takeovers, and `stet_store_relieved` stayed 0.

**Cause.** A stalled node handed everything over, but did not tell `overload.Placement`. So it had no rest, and asked for all its partitions 2 s after the write had ended.

**Fix.** A stall counts as a relief: the node rests for 10 s, twice as long after each relapse, and takes back one partition in 3 s. For a stall's first 10 s it hands nothing to a node that is slow or resting.
In the simulator, six stalls caused 48 takeovers, and now 6 at most. Three disks that stall in turn caused 140, and now 12 at most.

**Cost.** After one stall, a node with 8 partitions leads them all again after about 35 s, and not 5.

**Two tests had passed by their seeds,** and failed once this changed the simulator's draws. In both cases the code was changed, and no limit.
A node's asks could be 100 ms apart, where 300 were meant (1 of 12 seeds failed before). And servers stopped spreading laptops at a tenth and ten over their share,
so a zone that returned got about 63% to 71% of its own, where the test wants two thirds (4 of 12 failed). It is now a twentieth and ten.

**Tests.** `TestANodeWhoseDiskKeepsStallingRests`, `TestDisksThatStallInTurnDoNotPassThePartitionsRound`.
