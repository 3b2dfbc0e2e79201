# BX5: notes of missing images stopped all uploads

**Found by** somebody attacking the fix for BJ1.

**How it showed.** By reading. A comment's name can hold three sources of images. So a commenter who made and removed 3,400 comments
would have every upload to that book refused as full, until the next daily sweep. The test makes the notes directly.

**Cause.** [BJ1](BJ1-an-image-after-its-reference.md)'s notes counted as images.

**Fix.** They have a count of their own, with the same limit as before.

**Test.** `TestNotesOfMissingImagesLeaveRoomForUploads` in `internal/images`.

**Cost.** One more field in the record of what a manuscript's images take. 1.0 ignores it.

**Attacked.** By reading: uploads at the limit of notes, and a deleted name that has only notes. Nothing came of it.
