# OT19: a URL was taken for a path

**Found by** the tester of the operator's tools.

**How it showed.** A backup to `gs://bucket/` went under the working directory.

**Cause.** Only archives checked for that.

**Fix.** Backups share the check.

**Cost.** None.

**Test.** `TestAURLIsNoDirectory`.
