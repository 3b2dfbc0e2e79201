# XF1: somebody who only opened a book on old disks left its writer with no base

**Found by** a tester of the fixes, on real processes.

**How it showed.** Ann edits in nine sessions. All disks go back unnoticed, Ben opens the book, and it is cut. When Ann returned, her saved deletions were undone and changed paragraphs doubled. She was told.

**Cause.** The third fix for [NB1](NB1-a-longer-stream-stood-for-another.md) stopped believing dates once two logs had parted. Ben's joining then looked like a possible edit by an old copy of Ann's laptop.

**Fix.** Dates are believed if the old disks' last cut is dated after the laptop was last seen in the lost log, so that their clock is not still behind. They never show that old disks contain a lost log (`ContainsLost`).

**Test.** `TestOldDisksThatWereOnlyOpenedAndCutAreTheBaseForALongerStream`. The tester's script is exact again.

**Cost.** Part of NB1 is open again, as it was before that fix: `TestALostLogDoesNotHideTheWordsOfOldDisksWhoseClockWasPutRight` is expected to fail. That takes an old laptop disk and a wrong clock as well.
The two cases leave the same ledgers, so one rule cannot be right in both.

**Attacked.** On real processes. The first case is exact, and 128 random books through eight series of losses were compared with the build before NB1's third fix. Two differed, both with laptops of 1.0 and two losses; one was run again, and the builds changed places.
But right clocks do not always give a later cut, so two cases that were exact before that third fix were not after this one. A laptop that only opened the book before an ended restore was adopted in a later loss, if somebody had written in nine sessions,
and shut out the one with saved edits (YB1, a wider [XF2](XF2-unsent-edits-of-an-earlier-recovery-spoil-a-later-one.md)). And the writer had no base if the disks went to an older copy, and then to a newer one (YB2). Both doubled paragraphs and undid deletions, with a notice.
