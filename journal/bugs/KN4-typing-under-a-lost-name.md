# KN4: one keystroke spoiled the recovery of a manuscript that the backup lacked

**Found by** 1.0's developers, whose notes admitted it. The outside review of 1.0 showed it with a test.

**How it showed.** Somebody found the book blank and typed. No state was adopted after that, and old drafts came back.

**Cause.** The keystroke was under cut 0, which the laptops' states had dropped.

**Fix.** Once a cluster has begun a backup, a new manuscript starts with the backup's pin on cut 0. The keystroke is then an
ordinary late edit.

**Tests.** `TestTypingUnderALostNameDoesNotSpoilItsRecovery`, and the random restores, in which newcomers now type there.

**Cost.** One more read of the store for a new manuscript. One that 1.0 made after the last backup has no such pin; its states are
merged by paragraphs.

**Attacked.** Importing under the lost name, in place of typing, found [HU1](HU1-an-import-repeated-after-a-restore.md).
