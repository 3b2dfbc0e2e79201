# ER19: a rejected move threw away edits to its struck half

**Found by** the tester of reviewing.

**How it showed.** Bold on the struck words was gone, and a word that was deleted there was back.

**Cause.** The struck half is a copy, which Reject deleted with all that had been done to it.

**Fix.** Reject pairs each moved letter with its copy, and gives it that one's marks too. A moved word with no copy was either deleted from that, or
added by a co-editor. The move's id now has a hash of the copy, and only words that complete the hash are dropped.

**Cost.** If several words were deleted from the copy and others typed unseen, none can be confirmed, and all stay.

**Test.** `web/test/suggested-moves.test.ts`.
