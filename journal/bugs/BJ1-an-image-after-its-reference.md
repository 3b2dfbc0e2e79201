# BJ1: an image that came after its reference was removed under an absent laptop

**Found by** somebody attacking the fix for KN6.

**How it showed.** Ben saw a reference whose image had not arrived, left, and copied it. The image arrived, and the reference was deleted,
in either order, with no daily sweep in between. A week later the image was removed, and Ben's copy showed nothing. 1.0 kept it.

**Cause.** [KN6's fix](KN6-absent-laptop-keeps-every-image.md) dated an image by its upload, and only a sweep that found the reference still visible corrected that.
It also excused a laptop that had gone by the upload, though it might have read the reference first; and it trusted dates from before a restore.

**Fix.** References leave the store only at a cut. So before a cut replaces the file, it notes the age of each that it drops
in the image's own log, whether or not the bytes are there. A sweep looks at all that the snapshot and the log have shown. A laptop
is excused only if it left before the window's first mark. An age from before a restore means "anybody".

Having the uploader give the date was the other way. It needs new laptops, and misses a reference that somebody else made to the same bytes.

**Cost.** A cut of a book with images loads it twice. A note for a missing image takes a small log;
after 20,000 of those in a day, no more are made. A reference that a cut of 1.0 dropped has no note (RS8).

**Tests.** `TestAnImageThatCameAfterItsReferenceIsKeptForWhoeverSawThat` in `internal/api`.

**Attacked.** References that a commenter can make found [BX5](BX5-notes-of-missing-images-stopped-uploads.md).
