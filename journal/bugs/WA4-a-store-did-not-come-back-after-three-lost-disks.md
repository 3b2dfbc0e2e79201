# WA4: a store with more nodes than replicas did not come back after three disks were lost

**Found by** a tester of the core, on real processes.

**How it showed.** Three of four disks were lost. No answer was wrong, but exports timed out for good.

**Cause.** There were two.

- If the nodes had ever changed, nobody started a group again that had had all its replicas there.
- If the setting that says the store is in use was among the lost, restarted nodes waited for a server to write it. A running server never does.

**Fix.** A node that is started with `--trust-disk` asks after each group that has not reached it. If every node answers and none has an entry, it starts that group
empty, in a new history. That cannot be automatic: a removed node that is only paused may hold the whole group, and looks just like a dead one.

A node that finds partitions' logs in a store without the setting writes it again. A restore writes the setting before anything else, so that never takes a store from one.

**Test.** `TestATrustedDiskStartsAWhollyLostGroupAgain` and `TestANodeDoesNotWaitForAStoreThatHasLostItsLayout`.

**Cost.** The first case needs the operator.

**Attacked.** On real processes, by a tester who did not write the fix. With one trusted start at a time the store comes back, survives the return of each lost disk, and restarts. A restore still
gets its stores after three interruptions with restarts, and owners start after the setting is lost. Three things broke:

- XA2, which the fix caused. `--trust-disk`, while nodes that are being removed are paused, starts their live groups again. Both copies then run for good, and saved books read 404. The guide warns of such nodes, but the flag was harmless there before.
- XA3. Nodes that are trusted within a second or two can start one group in different histories. It then elects for ever.
- XA4. A node that has asked after a group in vain keeps an empty replica, and never asks again after a restart. If all three homes have, only emptying their disks helps.
