# FJ1: versions that 1.0 left of a deleted manuscript were never swept

**Found by** somebody attacking the fix for AU9.

**How it showed.** Under 1.0, a version that was saved while its manuscript was deleted stayed hidden until the hourly sweep. After an upgrade within that
hour, the next manuscript of that name listed it, for good. Under a name that was not used again, it stayed on the disks.

**Cause.** The fix for [AU9](AU9-discards-erased-the-versions.md) stopped judging versions by their manuscript's last erasure.

**Fix.** The sweep erases the versions under a name that is deleted, once any recovery has ended.

If the name is in use again, a version from before the last erasure is erased, by the sweep or by whoever lists the versions first, unless this release has
ever discarded that text. The owner notes that among the versions *before* it writes a snapshot that is past the discard, on whichever road it gets there. Versions are
judged only by the file's own snapshot. The file and the versions are in one group of the store, so no old disk has that snapshot without the note.
A backup reads them in that order too.

**Failed attempt.** Versions from before a living manuscript's last erasure were hidden and swept again, unless a discard had marked them.
That erased good versions in two ways ([BF1](BF1-a-version-that-overlapped-a-discard.md), [BF2](BF2-versions-that-went-back-to-before-a-discard.md)).
Both were mended, but reading found a third: a file that goes back past a discard and a later cut is rebuilt without the mark.
The ledger does not say whether an erasure was a deletion or a discard. Losing named versions is worse than listing a stray one, so that part was undone.
The fix above needs no mark on any version, and has one place that all three roads go through.

**Tests.** `TestTheVersionsThatRelease1LeftOfADeletedManuscriptAreSwept`, `TestAVersionThatRelease1LeftIsNotTheNextManuscripts`,
`TestTheSweepErasesOnlyWhatRelease1LeftOfAnEarlierManuscript` and `TestVersionsOutliveAFileThatIsRebuiltPastADiscardAndACut`, in internal/api, with those of BF1 and BF2.

**Cost.** Three more small reads an hour for each manuscript that has versions, and one more write for a discard.

**Attacked.** The sweep under a deleted name was read again, and no break was found. A discard, by either release, never leaves the name deleted,
and the clearing is guarded by the manuscript's life.

**Attacked.** The second fix, by reading every write of a file's snapshot and of a version's origin, with adoptions, restores, old groups and owners of 1.0. No good version is erased.
