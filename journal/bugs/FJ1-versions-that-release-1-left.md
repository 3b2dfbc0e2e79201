# FJ1 (partly open): versions that 1.0 left of a deleted manuscript were never swept

**How it showed.** Under 1.0, a version that was saved while its manuscript was deleted stayed hidden until the hourly sweep. After an upgrade within that
hour, the next manuscript of that name listed it, for good. Under a name that was not used again, it stayed on the disks.

**Cause.** The fix for [AU9](AU9-discards-erased-the-versions.md) stopped judging versions by their manuscript's last erasure.

**Fix.** The sweep erases the versions under a name that is deleted, once any recovery has ended.

**Still open** if the name is in use again before that sweep. The new manuscript lists the version, until an admin erases it.

**Failed attempt.** Versions from before a living manuscript's last erasure were hidden and swept again, unless a discard had marked them.
That erased good versions in two ways ([BF1](BF1-a-version-that-overlapped-a-discard.md), [BF2](BF2-versions-that-went-back-to-before-a-discard.md)).
Both were mended, but reading found a third: a file that goes back past a discard and a later cut is rebuilt without the mark.
The ledger does not say whether an erasure was a deletion or a discard. Losing named versions is worse than listing a stray one, so that part was undone.

**Tests.** `TestTheVersionsThatRelease1LeftOfADeletedManuscriptAreSwept`, and `TestAVersionThatRelease1LeftIsNotTheNextManuscripts`, which is
marked as expected to fail. Both are in internal/api.

**Cost.** Two more small reads an hour for each manuscript that has versions.

**Attacked.** What is left of the fix was read again, and no break was found. A discard, by either release, never leaves the name deleted,
and the clearing is guarded by the manuscript's life.
