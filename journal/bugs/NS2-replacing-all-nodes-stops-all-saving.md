# NS2: adding three nodes and removing the old three stopped all saving

**Found by** the tester of the cluster under stress, on real processes.

**How it showed.** The old nodes ran on and owned every partition, but until a new one was started, the servers turned every laptop away.

**Cause.** Announcements went only through the first three nodes that are not removed. A server that hears no echo counts itself cut off.

**Fix.** While no hub answers, a client also uses the removed nodes. One of those echoes only if it hears a
majority of one of its groups. Its address may belong to another cluster by now, so the client names its cluster first, and a node reads nothing more from a
connection that it has refused.

**Cost.** At its start, and while all hubs are down, a client dials every node that was ever removed.

**Test.** `TestRemovedNodesCarryAnnouncementsUntilNewOnesStart`, in the simulator.

**What failed (QM5).** At first a hub counted as answering for as long as its connection lasted. The tester of the fix paused the one new node that had started, and saving stopped again.
Now a hub answers each list of topics, and stops counting once it has owed an answer or an echo for 300 ms (`TestRemovedNodesStandInForAHubThatFallsSilent`).

**Not chosen.** Refusing the removal: the help allows this order.
