# CA2: a store that went back during a backup witnessed it

**How it showed.** A backup read a named version, and the store then came back on disks from before that. The backup succeeded, and the old disks took its id.
So the next backup would have replaced the only copy of the version.

**Cause.** [HU4](HU4-a-backup-after-a-loss-deleted-the-last-whole-one.md)'s witnesses showed only a return to before the *previous* backup, since nothing else writes to them.

**Fix.** A backup writes to each witness before it reads anything, and fails if that write is gone at the end.

**Test.** `TestABackupFailsIfTheStoreGoesBackWhileItRuns`, in cmd/stet.

**Cost and limits.** One more write to each group, for which a backup waits up to 10 s. It does not show disks that are both copied and put back within one backup's run.

**Attacked.** By reading, with full witnesses and retries. A group that goes back is still missed if the first write to its witness had failed, or if another backup writes to the old disks first.
