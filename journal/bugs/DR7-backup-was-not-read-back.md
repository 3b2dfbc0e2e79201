# DR7: a backup in a bucket was not read back

**Found by** the reviewer of outside services.

**How it showed.** A truncated object gave exit 0, and the good backup was pruned.

**Cause.** It was checked on its way out, and not where it lay.

**Fix.** It is read from its destination and its hash compared, before it is confirmed or replaces anything. One that differs is removed.

**Cost.** Each backup is downloaded once.

**Test.** `TestABackupThatDoesNotReadBackIsNotKept`.

**Not solved.** A file may be read back from the system's cache.
