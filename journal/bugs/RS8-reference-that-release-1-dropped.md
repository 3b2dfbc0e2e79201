# RS8: an image can be removed under an absent laptop if no cut noted its reference (open)

**How it shows.** Ben sees a reference whose image has not arrived, goes offline and copies it. The reference is deleted, and a cut by an owner of 1.0 drops it.
After the upgrade the image arrives. It is removed seven days later, and Ben's copy shows nothing unless a laptop that has the bytes opens the text.
The same holds once a manuscript has had 20,000 references to missing images in a day.

**Cause.** An upload is dated by the newest cut, unless a note says that its reference is older. 1.0 made no notes.

**What was considered.** No fix was built. Letting every older pin keep each new image is what 1.0 did, and brings KN6 back. To do so only for pins from before the upgrade,
each manuscript must record from which cut on all have been noted, and notice when an owner of 1.0 has cut it again. That needs a field in the ledger, which 1.0
could not read, or a write at every cut of every manuscript.

**Test.** `TestAnImageIsKeptForAReferenceThatACutOfRelease1Dropped`, in internal/api, marked as a known bug. A store that ignores the note stands for 1.0.
