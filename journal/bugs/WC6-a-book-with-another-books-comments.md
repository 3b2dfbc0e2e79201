# WC6: a book is shown with another book's comments

**Found by** the developer who closed [WC5](WC5-two-books-of-one-name.md), by reading, and then shown by a test.

**How it shows.** A book is deleted after a backup, and its name is used again. After a restore, a laptop that never opened the comments brings the second book back. The first book's threads
are listed with it, from the backup or from another laptop. It can happen the other way round too.

**Cause.** `NAME/comments` is a log of its own, and nothing recorded which book it was about.

| option | why not |
| --- | --- |
| Take comments only from a laptop that the book lists | A laptop whose book was replaced is listed too |
| Demand the same count of deletions | A discard adds to just one of the two, so honest comments would be shut out |
| Any rule about offers | Comments that the backup has are never offered |
| Tie the two ledgers | It needs checks across partitions, and must erase or withhold a whole log |

**Fix.** The ledger has an id that only a deletion changes (`Ledger.Book`), and a thread's first line records it. Lists leave out a thread of another book, unless this one highlights it. Nothing is erased.
Word exports only ever had highlighted threads.

**Honest threads stay.** One has no id if an earlier release wrote it, or if its book had no saved edit yet, since that may still inherit another id. And an id counts only in the
manuscript of comments where it was written, so exporting both and importing them again hides nothing.

**What it does not do.** Threads with no id show as before. Whoever may read `NAME/comments` as a text still sees every line.

**Tests.** `client/lost_threads_test.go`, through Go and HTTP, and `web/test/threads.test.ts`.

**Versions, in 1.3.** Each now records the same id, in up to 7 bytes, and only admins get another book's. `TestARecoveredBookListsNoVersionOfTheOneBefore`.
