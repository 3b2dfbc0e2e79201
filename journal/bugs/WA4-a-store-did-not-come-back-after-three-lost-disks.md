# WA4 (partly open): a store with more nodes than replicas did not come back after three disks were lost

**Found by** a tester of the core, on real processes.

**How it showed.** Three of four disks were lost. No answer was wrong, but exports timed out for good.

**Cause.** There were two.

- If the nodes had ever changed, nobody started a group again that had had all its replicas there.
- If the setting that says the store is in use was among the lost, restarted nodes waited for a server to write it. A running server never does.

**Fix of the second.** A node that finds partitions' logs in a store without the setting writes it again. A restore writes the setting before anything else, so that never takes a store from one.

**The first is open.** No fix can be automatic: a removed node that is only paused may hold the whole group, and looks just like a dead one. The way out is to restore a backup.

**Failed attempt.** A node that was started with `--trust-disk` asked after each group that had not reached it. If no active node had an entry, it started that group empty, in a new history.
The tester's case then came back exactly. But it caused [three new bugs](XA2-a-trusted-disk-started-a-live-group-again.md), one of which lost data, so it was undone.

**Tests.** `TestANodeDoesNotWaitForAStoreThatHasLostItsLayout`. `TestAWhollyLostGroupStartsAgain` is expected to fail.

**Attacked.** On real processes, by a tester who did not write it. The second fix held, also with a restore that was interrupted three times.
