# X7: a restore loses a leaver's edits

**Found by** the closing audit of an earlier release.

**How it shows.** A laptop saves edits and leaves. The backup from before is restored, and no other laptop had read them.

**Cause.** Leaving removes the laptop's copy. With an archive it waits until that has the edits, and a new cluster now needs one unless the operator declines.

**Fix.** We had argued that none was possible, since a backup may never come. But a cluster with no backup has no restore, and one with a backup has its mark.
So the owner treats a leaver as under a failing archive if the book has been edited since a live mark, and no other writer follows it: the pin is released, and the copy stays until the next backup.
That can take a day, so a laptop can now take its leaving back at any stage. It joins anew, as one that has only read.

| option | why not |
| --- | --- |
| Ask before releasing the pin | A program that leaves and exits would keep its pin for ever. |
| Put the state, encrypted, in the leave record | `Leave` would return at once, but it is one more way to recover, and the records are rewritten whole. |
| Hold every leaver | A co-editor who follows has the same copy, and is held in turn. |

**Cost.** On such a cluster, the last writer's `Leave` fails with `not archived`, and its laptop tries every 30 s. A new owner cannot order a mark and the edits of its window, so a laptop may wait for one backup too many.

**Tests.** `client/last_copy_test.go`. Tests that need a leaver without a copy now make a backup first, and restore the one before.
The simulator makes no backup once its faults have stopped, so its operator now releases the marks as soon as a leaver waits.

**What stays.** What no laptop ever held goes with the only disk, if there is no archive. Mere damage no longer costs it: [`stet serve` keeps a second copy](../second-copy.md). `TestAVersionOutlastsTheRestoreOfABackup` is expected to fail.

**A second fix.** A reader of the first saw that any connected writer counted as a second copy, even one that had fallen asleep before the edits came. The owner now sends
the followers an empty Prepare, which laptops of 1.2 send back too, and holds the Leave until one does, for up to 15 s. So such a leaving takes one more round trip.
The follower answers once the edits are on its disk ([RA2](RA2-a-co-editor-vouches-before-it-has-written.md)). `TestOnlyAFollowerThatAnswersIsASecondCopy`.
