# RS8: an image can be removed under an absent laptop if no cut noted its reference

**Found by** somebody whose role is not recorded. It is what the fix for BJ1 left.

**How it showed.** Ben sees a reference whose image has not arrived, goes offline and copies it. The reference is deleted, and a cut by an owner of 1.0 drops it.
After the upgrade the image arrives. It is removed seven days later, and Ben's copy shows nothing unless a laptop that has the bytes opens the text.
The same holds once a manuscript has had 20,000 references to missing images in a day.

**Cause.** An upload is dated by the newest cut, unless a note says that its reference is older. 1.0 made no notes.

**Fix.** A manuscript's file says from which cut on every dropped reference was noted, and a sweep keeps each image for all who hold an older cut.
That is one small record at the start of a snapshot's write. 1.0 passes over it, and its next cut drops it with the snapshot. A file without
it vouches for nothing before its own snapshot. So a cut by 1.0, one with too many notes, an adoption and a restore all err towards keeping.

**Test.** `TestAnImageIsKeptForAReferenceThatACutOfRelease1Dropped` and `TestAnImageIsKeptForAReferenceThatACutHadNoRoomToNote`, in internal/api.
In the first, a store that ignores the note and the record stands for 1.0.

**Cost.** One more append at each cut that keeps an older one. A laptop that has been away since before the upgrade, or a restore, keeps all
unused images until it returns or is retired, as in 1.0 (KN6).

**Attacked.** With the real binary of 1.0: a cluster that it founded was upgraded, wrote the record at two cuts, and was taken back node by node.
1.0 then read, edited, cut and backed up the manuscript, and the new release read it again. By reading, an oversize ledger and an unfinished write
cannot be taken for the record.
