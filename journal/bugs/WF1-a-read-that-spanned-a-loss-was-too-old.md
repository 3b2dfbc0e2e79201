# WF1: a version that was named while most disks were lost could be older than what survived

**Found by** a tester of the core, on real processes.

**How it showed.** Two of three store nodes were killed and emptied while versions were being named. Of 36 requests that spanned the fault, 2 to 7 got
a text without saved edits that the store had both before and after. The book itself lost nothing. 1.0 does it too.

**Cause.** `Server.Read` reads the partition's log, and then the file. If the store went back in between, it had the lost log and the survivor's file.
Those do not join, so it served the file alone, which lags its own log by up to two rounds.

**A fix that fell short.** Reading both again if the result lacks the end of the log mended the tester's case. But a lost log that has been trimmed
may not mention the manuscript at all. The test's second case fails with it, though two runs on real processes did not show that.

**Fix.** After the file, `Server.Read` checks that the log still has the last record that it saw, and otherwise starts again. A trim looks the same,
so the third attempt is not checked. It would take two trims and then a loss, within one call, to get an old text.
Lists of pins and of a recovery's manuscripts read their `Catalog` as before, and were not tried. A backup watches for a loss itself (CA2).

**Cost.** One more read of the store, of the log's last records, for each such read. All is read again if a trim falls within it.

**Test.** `TestAReadThatSpansALossHasAllThatSurvived`. The tester's case gave no wrong answer in three runs, nor in three more with books that had been idle.

**Attacked.** On real processes. The tester's case gave no wrong answer in two more runs. A long book was read 866 times while it was edited and its log was trimmed often, half of the time with store nodes being killed and paused.
No reading was stale or failed, and the slowest took 1.3 s, as before the fix.
