# BV5: a manuscript inherited versions that were left under a deleted name

**Found by** somebody attacking the fix for AU9.

**How it showed.** An owner of 1.0 leaves the versions of a failed discard when it deletes a manuscript, and any that were being
saved. A backup can also pair a deleted name with the versions of its next manuscript. Whoever then made that name could read
them.

**Cause.** Since AU9 nothing hides such versions, and only a new owner's deletion cleared them.

**Fix.** Deleting a name, and making it again, clear whatever versions and images it still has.

**Test.** `TestAManuscriptDoesNotInheritTheVersionsUnderADeletedName`, in internal/api.

**Cost.** Two or three small reads for each.
