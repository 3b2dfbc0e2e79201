# BS1: ST3 remained for a cluster that release 1.0 had restored

**Found by** somebody attacking the fix for ST3, in the simulator.

**How it showed.** In the simulator, a cluster without an id was restored, and then upgraded. One disk from before that restore still set
everybody's floor and stopped the cluster, as in ST3.

**Cause.** Both clusters have the id 0.

**Fix.** Once all the members of such a group keep up, its leader stands again in the next range of terms (`leaveFirstHistory`). No disk
that 1.0 wrote alone has such a term. So it wins no election, and is handled as a lost history is (ST18): it copies the leader, and its
files are kept first if its log is ahead. The members that a lost history names no longer count in the guard. Nodes of 1.0 see
only an election, so the cluster can still be taken back.

A new id, agreed through the log, was rejected: it would refuse the cluster's own older disks, and end the way back.
The first form also kept the files of a sound node that was stopped just at that election, and with them text that was due to be erased.

**Test.** `TestADiskFromBeforeARestoreOfRelease1DoesNotWin`, `TestMembersFromBeforeARestoreOfRelease1DoNotCount`,
`TestAClusterOfRelease1SurvivesEachCalamityOnceUpgraded`. With `-previous` and a real 1.0: the tests `TestAfterAnUpgrade…`.

**Cost and limits.** One election for each group. Before that, the cluster is as exposed as under 1.0. An odd disk that is behind the
leader is overwritten without being kept. The nodes take its layout if that is newer, which moves no data unsafely. See also BS4.
