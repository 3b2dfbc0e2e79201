# BV1: one fast clock erased the automatic versions

**Found by** somebody attacking the fix for SY27.

**How it showed.** A server whose clock was over 30 days ahead kept any version, say for an export, and all automatic versions of
that manuscript were gone. One whose clock was that far behind made versions that had already expired.

**Cause.** `Set.Add` erased what had expired by the time of the new version. SY27 had guarded only the sweep.

**Fix.** Only the sweep erases expired versions, by a time that two clocks have reached. Versions and bases are dated as pins are.

**Test.** `TestAServerWhoseClockIsAheadErasesNoVersionByAddingOne` and `TestAnExpiredVersionDoesNotStandInForANewOne`, in
internal/versions.

**Cost.** An expired version may stay until the next hourly sweep. A server with a fast clock still does not list those that it
takes for expired.
