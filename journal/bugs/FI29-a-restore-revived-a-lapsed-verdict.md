# FI29: restoring a version could hide text that the version has

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** A word was rejected by one person and accepted by another, so it stayed. Restoring a version in which it was a
suggestion hid it.

**Cause.** The lapsed `dropped` mark was left in place, and its fingerprint fitted again.

**Fix.** Restores and imports take lapsed marks off in the same patch (`blocks.ClearLapsed`).

**Test.** `TestRestoringAVersionDoesNotReviveALapsedVerdict` and `TestAnImportDoesNotReviveALapsedVerdict`, in internal/api.

**Cost.** None.
