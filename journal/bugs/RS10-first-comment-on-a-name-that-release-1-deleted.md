# RS10: a name that 1.0 deleted can get a first comment, which its next manuscript inherits

**Found by** somebody whose role is not recorded. It is what the fix for BV2 left.

**How it showed.** As BV2, for a manuscript without comments that was deleted before the upgrade.

**Cause.** 1.0 did not mark such comments as deleted, and a laptop may make any name that has never existed.

**Fix.** Before a laptop makes NAME/comments, their owner asks NAME's, and refuses the laptop as deleted if NAME is. It writes nothing, so it cannot
race with making the name again. A laptop that has read some log is not asked about, since it may hold the only copy after a loss.

Erasing whatever comments there are when the name is made again was the other way. It would destroy those that somebody had put there on purpose,
ahead of the text.

**What 1.0 had already stored** still went to the next manuscript, and looks just like those. Now the API notes comments that it makes under a deleted name
as the next manuscript's. If there are any others, making the name gets 409, which says how to erase them or hand them on. That also covers a
backup that has the comments from before a deletion, and their manuscript from after it.

**Tests.** `TestANameThatRelease1DeletedGetsNoFirstComment`, `TestCommentsUnderADeletedNameGoToTheNextManuscriptOnlyIfSomebodySaysSo` and
`TestCommentsCanBeStoredAheadOfTheNextManuscript`, in internal/api.

**Cost.** One call in the cluster, once for each manuscript. Its comments cannot be begun while its own partition is down. Making a deleted name again takes
one more small write, and one more command if it has such comments.

**Attacked.** By reading only: a reload or an eviction during the wait, a discard of the book, and a recovery. Nothing came of it.

**Attacked.** The second fix, by reading: two requests that make the name at once, a claim while the comments are being cleared, and a restore. No honest user is left without a way through.
