# OT22: a damaged backup replaced the good one

**Found by** the tester of the operator's tools.

**How it showed.** The command exited with 0.

**Cause.** It was checked on its way out, and not where it lay.

**Fix.** It is read from its destination and its hash compared, before it is confirmed or replaces anything. One that differs is removed.

**Cost.** Each backup is downloaded once.

**Test.** `TestABackupThatDoesNotReadBackIsNotKept`.

**Not solved.** A file may be read back from the system's cache.
