# UB2: deletions in a recovery starved each other

**Found by** a tester of the fixes for TO7 and TQ1, on real processes.

**How it showed.** After a restore, 250 clients deleted 750 books on a busy machine, and 106 got 503. Nothing was lost.

**Cause.** Since TQ1's fix each deletion appends to the one log of endings. Of all who tried at once one succeeded, and the rest tried again, in no order.

**Fix.** A server's requests take turns, so only servers compete.

**Test.** `TestAServersDeletionsInARecoveryDoNotCompete`, in internal/backup. In the tester's case all 750 now succeed, the slowest in 15 s; the build before, run beside it, failed 85.

**Cost.** During a recovery, endings are still noted one at a time in the whole cluster. Enough deletions at once can still wait out their 30 s, and must be repeated.

**Attacked.** On real processes, 250 clients deleted 750 books after a restore: all succeeded, the slowest in 9 s, where the build before failed 10.
With store nodes paused and killed, and a server killed, only requests that lost their connection failed, and their repeats succeeded. No deleted book was still there. Nothing was found.
