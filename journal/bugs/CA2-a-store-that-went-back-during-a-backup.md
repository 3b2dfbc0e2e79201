# CA2: a store that went back during a backup witnessed it

**How it showed.** A backup read a named version, and the store then came back on disks from before that. The backup succeeded, and the old disks took its id.
So the next backup would have replaced the only copy of the version.

**Cause.** [HU4](HU4-a-backup-after-a-loss-deleted-the-last-whole-one.md)'s witnesses showed only a return to before the *previous* backup, since nothing else writes to them.

**Fix.** A backup writes to each witness before it reads anything, and fails if that write is gone at the end.

**Test.** `TestABackupFailsIfTheStoreGoesBackWhileItRuns`, in cmd/stet.

**Cost and limits.** One more write to each group, for which a backup waits up to 10 s.

**Attacked.** With full witnesses and retries. A group that went back was still missed if the first write to its witness had failed. Such a backup now leaves no id,
so the next one sets it aside and does not replace it (`TestOldDisksDoNotWitnessABackupThatCouldNotWriteAtFirst`).

**Still open,** and it breaks B21. A backup misses disks that are both copied and put back within its run, and old disks to which another backup writes first.
`TestABackupFailsIfTheStoreGoesBackAndAnotherBackupFollows` is marked as a known bug. No fix has been tried. For the second case, the first write could leave a
word of its own that the last looks for. The first needs a check of each log that was read.
