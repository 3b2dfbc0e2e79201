# BV3: a repeated deletion took the next manuscript's comments

**Found by** somebody attacking the fixes for AU1 and LI1.

**How it showed.** Making a deleted name again revives its comments first (LI1). A repeat of the DELETE that came before the
second step erased them, so the new manuscript could have none. If that repeat was slow, it erased what had been written in them.

**Cause.** The deletion read the two lives one after the other, and took comments of any life for those of the deleted manuscript.

**Fix.** It reads the comments before and after the manuscript, so that it has both as they were at one moment. If the manuscript
is deleted and its comments are only revived, it leaves those alone.

**Test.** `TestARepeatedDeletionSparesTheNextManuscriptsComments`, in internal/api.

**Cost.** One more call for each deletion.
