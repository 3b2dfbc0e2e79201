# WC5: a late laptop adds the next book of a name to a restored one

**Found by** the developer who gave [deletions their ids](../histories-have-ids.md#deletions-and-endings), by reading. It is what that left of [WC3](WC3-one-deletion-for-two-that-were-lost.md).

**How it shows.** After a backup, a book is deleted and its name is used for another. The backup is restored, and a laptop with the second book returns too late for an exact recovery.
Its paragraphs are added to the first book. The same happens the other way round, if the log has the deletion only from an adopted state, and a laptop has written in the first book since an earlier restore.

**Cause.** A laptop asked only whether the log had deleted its words. In both cases nobody had, in this history. So it fell back, and added what the service lacked.

**Fix.** It now asks whether the log has another book. If so it adds nothing, tells its user, and keeps a copy, with its unsent edits.
A version for the other book, or a name of its own, would show it to readers whom nobody chose, as in [CA1](CA1-a-deleted-book-came-back-in-the-next.md). A copy can be pasted anywhere.

Our first rule also kept unsent edits out of a name that was simply deleted and used again, with no restore. That those come back is promised, so they still do.

**The second fix.** If the backup had neither book, the second's laptops filled an empty log, which did not learn of the deletion. To a laptop with the first book, that was a name used again after
the loss, so it was merged in. An empty log now takes over an offered state's deletions, by an Inherit entry, and the service merges that state against the empty text.
That leaves one rule: saved text passes only between logs with the same deletions. The first book to return keeps the name. A guess by co-editors' rows has gone, and so has an exception for laptops that had only read.

| option | why not |
| --- | --- |
| An Erase that carries the id | It releases every pin, so whoever had opened the empty name would fall back |
| Believe every offer | A forged count would keep each true state of a restored cluster in a copy |
| Believe only attested ledgers | A cluster that starts afresh, with no backup, would get back no book whose name had ever been deleted |

So only a cluster that was never restored takes a writer's word. In a restored one, a late state that is not attested whole, as those of 1.0 are not, stays in a copy if its name was deleted since the backup.

**What no ledger shows.** `NAME/comments` is a log of its own, and its count of deletions need not be its book's: a discard adds to just one. So it too goes to the first state that returns.
See [WC6](WC6-a-book-with-another-books-comments.md).

**Tests.** `client/lost_books_test.go` has three books in eight orders of return and four kinds of loss, comments, a second restore, and a forged count.
`TestALateLaptopDoesNotAddTheNextBookToARestoredOne` and `TestADeletionThatWasUndoneLeavesLaterWordsInACopy` are for the first fix.

**Tried again, for 1.3.** A discard no longer counts as another book ([QC2](QC2-text-since-a-lost-discard.md)). We then let saved text pass between any two books of a name.
The later book came back, but seven tests failed, among them those that keep two books from being mixed. A guest's link is for one book, so that would also show text to strangers. It was taken out.
To repeat the lost deletion instead would lose what has been saved in the earlier book since the restore. One name cannot hold both, so a fix needs a place where only an admin
can read the other.

**The third fix** is that place. A version now records its book ([WC6](WC6-a-book-with-another-books-comments.md)), and only admins get another book's. So an attested state that the log shuts out,
though nobody has deleted it, is kept as a named version of its own book (`Ledger.ShutsOut`). An admin can export it under any name. Nothing is kept of a book that was deleted, nor after
`stet versions erase --all`, nor beyond the limits of named versions; its laptops still keep copies. It costs a version for each different text that laptops bring.
`TestTheLaterBookOfANameIsKeptForAdminsIfTheEarlierIsWrittenIn`.

**The fourth fix,** which is also [QC2](QC2-text-since-a-lost-discard.md)'s. A book whose named versions were full got none. Such a text may now exceed that limit, by 500 versions and 128 MiB.
Only `KeepUnmerged` can use that room. It goes by a flag in memory, since any writer can give a version the same name. `TestUnmergedTextIsKeptThoughTheNamedVersionsAreFull`.
