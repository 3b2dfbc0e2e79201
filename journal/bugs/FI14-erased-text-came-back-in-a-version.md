# FI14: text came back in a version after all versions were erased

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** A run of deletions that began before the erasure became large after it, or was beyond the 16 that one search
keeps. Its version was read from before the erasure.

**Cause.** The erasure settled only the first 16 moments that were already large.

**Fix.** In one write, it marks every moment as handled, and notes the log's position. Every search ends all runs at such a
position. A search that an erasure overtakes starts again. No cut is needed, so it works in a recovery. The notes are hashes in a
list that 1.0 already stores.

**Test.** `TestErasedTextDoesNotComeBackInALaterVersion`, in internal/api.

**Cost.** An owner of 1.0 ignores the notes.
