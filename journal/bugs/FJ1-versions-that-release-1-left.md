# FJ1: versions that 1.0 left of a deleted manuscript were never swept

**How it showed.** Under 1.0, a version that was saved while its manuscript was deleted stayed hidden until the hourly sweep. After an upgrade within that
hour, the next manuscript of that name listed it, for good. Under a name that was not used again, it stayed on the disks.

**Cause.** The fix for [AU9](AU9-discards-erased-the-versions.md) stopped judging versions by their manuscript's last erasure.

**Fix.** A version from before that erasure is hidden again, and the sweep erases it, and all under a deleted name. That is safe now, since a discard marks the
versions for good before it erases, and one that is added after the marking gets the mark too. The sweep waits for the erasure's seal, and for any recovery to end.

**Test.** `TestTheVersionsThatRelease1LeftOfADeletedManuscriptAreSwept` and `TestAVersionThatIsSavedAsADiscardBeginsIsNotSwept`, in internal/api.

**Cost.** Two more small reads an hour for each manuscript that has versions.

**Attacked.** The sweep could erase a living manuscript's versions in two ways ([BF1](BF1-a-version-that-overlapped-a-discard.md),
[BF2](BF2-versions-that-went-back-to-before-a-discard.md)). By reading, it cannot after an adoption, a backup of either release, or a discard through a server of 1.0.
