# UC3: a listed version had words that were erased on old disks

**Found by** a tester of [TV3](TV3-an-erasure-on-old-disks.md)'s fix, on real processes. That fix did not cause it.

**How it showed.** A long passage was deleted, and the cluster came back on old disks that still had it. The operator erased all versions.
A laptop then brought the deletion back, and the adoption made a 30-day version with the passage.

**Cause.** The erasure was noted for the log's branch at that time. On old disks the new branch begins later, so the adoption did not see the note.

**Fix.** TV3's rule for bases now holds for this version too: a state that has not grown from the erasure's ledger is of a log that was lost by then, so its deletions are older than the erasure.
And the erasure first has the owner log its term. Otherwise the old disks' log ends at a place that the lost one has too, as if the erasure had come before the loss.

**Tests.** `TestNoVersionHasErasedWordsWhoseDeletionOldDisksHadLost` and `TestALargeDeletionThatOldDisksHadLostKeepsItsVersionIfTheErasureWasEarlier`, in internal/backup.

**Cost.** After an erasure on old disks, a large deletion in the lost log has no version, as after a restore. An owner of 1.0 does not log its term early.
A version that somebody makes before the laptop returns still has the words, which is [TV5](TV5-a-version-while-erased-words-are-back.md).

**Attacked.** On real processes. No version had the words, also if somebody wrote before or after the erasure, or the cluster restarted. In seven histories with an earlier erasure, a later large deletion kept its version.
But if the book is cut on the old disks before the laptop returns, that laptop takes the fallback, whose version has the words ([XB2](XB2-a-fallback-after-old-disks-kept-erased-words.md), which is open). So it was before the fix.
