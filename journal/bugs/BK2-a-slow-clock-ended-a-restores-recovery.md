# BK2: a slow clock where a restore ran could end its recovery before it began

**Found by** somebody attacking the fix for LD1.

**How it showed.** By attacking [LD1](LD1-a-wrong-clock-dated-a-recovery.md). With a backup that was older than the recovery's length, there was then no recovery,
and laptops were merged by paragraphs.

**Cause.** The command had only its own clock and the backup's time.

**Fix.** Store nodes tell the time while they wait for a restore. With `--stores`, the command takes a time on which two clocks agree, or the backup's if that is later.

**Test.** `TestARestoreDatesItsRecoveryByTheStoresClocks`, in cmd/stet.

**Cost.** The restore takes 20 s longer if no two clocks agree, or the nodes are of 1.0. With `--data` there is only one clock, as for `stet serve`.

**Attacked.** By reading: nodes that are silent, and the step's own time limit. Nothing came of it.
