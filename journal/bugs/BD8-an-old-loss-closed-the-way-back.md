# BD8: after a loss whose recovery had run out, release 1.0 could own no partition

**Found by** somebody attacking the fixes for the store, by reading.

**How it showed.** By reading, and then in a test of the setting's bytes. The changelog only says not to go back during a recovery.

**Cause.** A loss adds a field to the cluster's setting, which 1.0 refuses. Ending the recovery took it away, but running out did not.

**Fix.** Owners take it away once the recovery is over by their agreed clock.

**Test.** `TestARecoveryThatHasRunOutLeavesASettingThatRelease1CanRead`.

**Cost.** If all clocks jump past the end and then come back, the recovery goes on as one after a restore: nobody waits for laptops.
