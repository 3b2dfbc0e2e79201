# CA2: a store that went back during a backup witnessed it

**Found by** somebody attacking the fix for HU4.

**How it showed.** A backup read a named version, and the store then came back on disks from before that. The backup succeeded, and the old disks took its id.
So the next backup would have replaced the only copy of the version.

**Cause.** [HU4](HU4-a-backup-after-a-loss-deleted-the-last-whole-one.md)'s witnesses showed only a return to before the *previous* backup, since nothing else writes to them.

**First fix.** A backup wrote to each witness before it read anything, and failed if the witness was shorter at the end. If that write failed, it left no id, so the next
one set it aside (`TestOldDisksDoNotWitnessABackupThatCouldNotWriteAtFirst`). That missed old disks to which another backup wrote first, and disks that were copied after the write.

**Fix.** A backup reads through a `server.Watch`, which notes where each log ended. Every second, and after the last read, it writes a mark to each group and looks
for those ends again. An end that is still there came before the mark. Marks are random, each is written only if the one before is found, and the last is looked for
once the id is written. They have logs of their own, so that they are small.

**Tests,** in cmd/stet. `TestABackupFailsIfTheStoreGoesBackWhileItRuns`, `TestABackupFailsIfTheStoreGoesBackAndAnotherBackupFollows`,
`TestABackupFailsIfTheDisksAreCopiedAndPutBackWhileItRuns` and `TestABackupFailsIfTheStoreGoesBackJustAsItEnds`. The honest cases are in
`TestBackupsThatOverlapAreBothWitnessed` and `TestABackupGoesOnIfTheStoreStopsTakingWrites`.

**Cost.** A tiny write to each group every second. Each log's last record is read twice, which for a small image is all of it. A backup waits up to 10 s for its first marks,
and fails if it cannot read its last. It leaves no id if another backup writes 1,000 marks between two of its own.

**Still open,** and it breaks B21. An end that has been trimmed away shows nothing, and counts as found. So a backup misses disks that are both copied and put back between two
checks, if each log that lost something has by then grown past the old end and been trimmed. `TestABackupFailsIfALogGoesBackAndIsTrimmedAtOnce` is marked as a known bug.

**Failed attempt.** Each read wrote a mark and looked for its end at once, and read the log again if that had been trimmed. That is exact, but a file that is cut
more often than it can be read is then never copied: `TestABackupHoldsEveryEditSavedBeforeIt` ran into the minute that a step may take. Leaving no id instead would set
aside most backups of a busy cluster. What is left to try is for the store to say with each read how far its group's log has come, and in which term.

**Attacked.** On three real store nodes. Disks that were copied and put back within one backup failed it, also after an outage of 70 s and with a second backup between; without the fix that backup passed.
Under load and 36 ordinary faults, 137 backups had the saved words, and none was set aside or said that the store had gone back. 1.0 ran on disks with over 1,000 marks in each group, and backed them up.
Its backup carried the marks, and its own restore wrote them one by one, which took 12 s where 1.1 took 2 s ([TD4](TD4-release-1-carried-a-backups-marks.md)).
By reading, no checks ran while a backup pinned and listed ([TD3](TD3-a-backup-made-no-checks-while-it-pinned.md)).

**Closed in 1.2** by [histories that have ids](../histories-have-ids.md).
