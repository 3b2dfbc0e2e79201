# BL3: manuscripts that could not sync stayed in memory

**Found by** somebody attacking the fix for ED15.

**How it showed.** The service answered pings and no asks. A program opened and closed 356 manuscripts, and all stayed loaded.

**Cause.** Only the newest visit could be given up, once it was a minute old. There was always a newer one. The same rule could
give up a transfer that was making progress, again and again.

**Fix.** Any but the seven oldest is given up after its minute, unless its transfer is under way.

**Tests.** `TestManuscriptsThatCannotSyncAreUnloadedWhileOthersAreOpened` and `TestAVisitIsNotGivenUpWhileItsTransferIsUnderWay` in `web/internal/engine`.
