# XH2: added nodes that were never started, a power cut and one lost disk stop the store (a cost of WA2's fix)

**Found by** a tester of the fix for WA2, on real processes.

**How it shows.** Two or three nodes are added, and not started. The founders restart, one with an empty disk. No book answers until the added nodes are started or removed, and `stet nodes` may call the founders ready. Nothing is lost.

**Why it stays.** The founders cannot tell that from `TestAnOldDiskDoesNotReviveAMovedGroupWithAMemberThatMissedTheMove`, in which the silent nodes hold the group, and going on loses confirmed writes.
An outage is better than a wrong answer. The changelog has the cost.

**Test.** `TestALostDiskDoesNotWaitForNodesThatWereNeverStarted`, which is expected to fail.

**A trial that may lead to a fix.** An added node [gets no share](../../experiments/unstarted-nodes/README.md) until it has been heard, as in a cluster with zones. Both of those tests then pass.
It still needs a way to add and remove in one step, `stet nodes --wait` to wait for such nodes, and the simulator's long runs.
