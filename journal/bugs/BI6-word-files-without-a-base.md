# BI6: a Word file from 1.0 brought back deleted comments, and resolved reopened ones

**Found by** somebody attacking the fix for FI13.

**How it showed.** As in [FI13](FI13-comments-have-a-base.md), with a file from 1.0 or from another program.

**Cause.** Such a file does not say which comments it had.

**Fix.** `Document.RecallBase` works that out from the file's version. A thread was deleted if that version has an anchor on its
words which has gone since, and it is no newer than the version. That is listed. A thread that was reopened after the version
stays open.

**Test.** `TestAWordFileOfReleaseOneLeavesTheCommentsAlone`, `TestCommentsThatATokenCouldNotWriteArriveWithABetterOne`.

**Cost.** One more conversion for such a file. It is an inference: if the file has also changed the words under the deleted
thread, that arrives as a new comment.
