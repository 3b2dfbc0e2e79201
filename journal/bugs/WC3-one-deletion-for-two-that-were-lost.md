# WC3: one deletion after a restore does not stand for two that were lost

**Found by** a tester of the operator's tools, on real processes.

**How it shows.** After a backup, a book is deleted and made again, or its text is discarded. Ben writes in it and goes away, and it is deleted.
The backup is restored, the operator deletes the name once, and it is given to another book. When Ben returns, his deleted book is added to that one. Only he is told.

**Cause.** Deletions are compared by their count. Ben's state has had one, and so has the restored log.

**Why no fix is exact.** Leave out the second deletion. The operator then rightly repeats the first, and Ben's saved words must come back. His laptop and the restored
cluster are just the same in both histories, since the second deletion was only in the lost log.

**Failed attempt.** A deletion held against any state of a branch that had ended before it. That passed this case, and took Ben's saved words off the service in the other.
An operator can say that there were two deletions, by repeating both, but has no way to say that there was one. So the words are kept, and the restore's steps say to repeat each.

**Tests.** `TestOneDeletionAfterARestoreStandsForTwoThatWereLost` is expected to fail. `TestRepeatingTheDeletionOfABookSparesTheNextOfItsName` is the other history,
and `TestTwoLostDeletionsHoldIfBothAreRepeated` the documented step.

**Closed in 1.2** by [histories that have ids](../histories-have-ids.md).
