# LI1: a manuscript with the name of a deleted one could have no comments

**Found by** somebody whose role is not recorded.

**How it showed.** Delete a manuscript that has comments, and make it again. Every laptop that opened NAME/comments was told that
it was deleted.

**Cause.** Deleting erases both manuscripts, but creating made only the first again, and a laptop cannot make what has been
deleted.

**Fix.** Making a deleted name again makes its deleted comments again, empty. That at first broke callers who make the
two one after the other, as 1.0 needed: the second got 409. So making comments that were deleted succeeds until they are edited.

**Test.** `TestTheNextManuscriptOfANameCanHaveComments`, in internal/api.

**Cost.** None.

**Attacked.** A repeated deletion could erase the revived comments (BV3).
