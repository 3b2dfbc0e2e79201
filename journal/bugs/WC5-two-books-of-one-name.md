# WC5 (open): a late laptop adds the next book of a name to a restored one

**Found by** the developer who gave [deletions their ids](../histories-have-ids.md#deletions-and-endings), by reading. It is what that left of [WC3](WC3-one-deletion-for-two-that-were-lost.md).

**How it shows.** After a backup, a book is deleted and its name is used for another. The backup is restored, and a laptop with the second book returns too late for an exact recovery.
Its paragraphs are added to the first book. The same happens the other way round, if the log has the deletion only from an adopted state, and a laptop has written in the first book since an earlier restore.

**Cause.** `Ledger.Deletes` is false in both cases, since nobody has deleted the laptop's words in this history. So the laptop falls back, and adds what the service lacks.

**Why it stays.** A name holds one book. Not to mix them would leave saved text only in a laptop's copy, or delete the restored book. The cure is a place in the service for the other book, under a name of its own.

**Tests.** `TestALateLaptopDoesNotAddTheNextBookToARestoredOne`, in client, is expected to fail. `TestADeletionThatWasUndoneTakesNoLaterWords` has the second case, and demands that the words are kept.
