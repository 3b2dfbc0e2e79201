# WC5 (open): a late laptop adds the next book of a name to a restored one

**Found by** the developer who gave [deletions their ids](../histories-have-ids.md#deletions-and-endings), by reading. It is what that left of [WC3](WC3-one-deletion-for-two-that-were-lost.md).

**How it shows.** After a backup, a book is deleted and its name is used for another. The backup is restored, and a laptop with the second book returns too late for an exact recovery.
Its paragraphs are added to the first book. The same happens the other way round, if the log has the deletion only from an adopted state, and a laptop has written in the first book since an earlier restore.

**Cause.** A laptop asked only whether the log had deleted its words. In both cases nobody had, in this history. So it fell back, and added what the service lacked.

**Fix.** It now asks whether the log has another book (`Ledger.Replaces`). If so it adds nothing, tells its user, and keeps a copy, with its unsent edits.
A version for the other book, or a name of its own, would show it to readers whom nobody chose, as in [CA1](CA1-a-deleted-book-came-back-in-the-next.md). A copy can be pasted anywhere.

Our first rule also kept unsent edits out of a name that was simply deleted and used again, with no restore. That those come back is promised, so they still do.

**What stays.** If the backup has neither book, the second's laptops fill an empty log, which does not learn of the deletion. To a laptop with the first book, that is a name which was used again after
the loss, so it adds its paragraphs. The cure is an entry by which an empty log takes over an offered state's deletions.

**Tests.** `TestALateLaptopDoesNotAddTheNextBookToARestoredOne` and `TestADeletionThatWasUndoneLeavesLaterWordsInACopy`, in client. `TestALostFirstBookIsNotAddedToTheLostSecond` is expected to fail.
