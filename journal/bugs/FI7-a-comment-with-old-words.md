# FI7: a new comment in Word disappeared into an old thread with the same words

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** A second "Source?" was tied to the old, resolved thread.

**Cause.** The last pass of `MatchThreads` looked at neither time nor place.

**Fix.** That pass also needs the same words under the anchor.

**Test.** `TestANewCommentInWordIsNotTakenForAnOldOneWithTheSameWords`.

**Cost.** If a program changes a comment's date and its words are edited too, it arrives as a new comment.
