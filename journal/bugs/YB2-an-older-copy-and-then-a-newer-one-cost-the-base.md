# YB2: disks that went back to an older copy, and then to a newer one, left a writer with no base

**Found by** a tester of the fixes, on real processes. The third fix for [NB1](NB1-a-longer-stream-stood-for-another.md) caused it, and [XF1](XF1-a-reader-on-old-disks-cost-the-base.md)'s does not reach it.

**How it shows.** All disks are copied. Ben opens the book, it is cut, and they are copied again. They go back to the first copy unnoticed, and Ann edits in nine sessions. Then they go to the second.
When Ann returns, her saved deletions are undone and changed paragraphs doubled. She is told, and nothing typed is lost. With three sessions it is exact.

**Cause.** The second copy's cut is rightly dated before Ann was last seen. `mayBeOtherStream` takes that for a clock that went back, so Ben's joining may be an edit by an old copy of her laptop.

**Tried.** Always believing the dates, as before that fix (`m.Seen > seen`). The tester's script and the test below are then exact. But `TestALostLogDoesNotHideTheWordsOfOldDisksWhoseClockWentBack`
loses a saved word, which is worse. So it was not kept.

**Test.** `TestANewerCopyOfOldDisksIsTheBaseForALongerStreamOnAnOlderOne`, in client, is expected to fail.

**Closed in 1.2** by [histories that have ids](../histories-have-ids.md).
