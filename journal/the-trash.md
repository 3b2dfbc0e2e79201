# The trash

**The problem.** A deleted book left the store and the archive within seconds. The only way back was to restore a whole cluster, or to export a file from a backup and lose
the comments' signatures and all versions.

`DELETE` still erases, since programs rely on that. The design had it fill the trash unless it was given `permanent`; a backend that must erase would then have silently stopped doing so.

## Where the state lives

| option | |
| --- | --- |
| A reserved key of the metadata | The design's trial. An offline edit merged exactly, five cuts later. But only a laptop can set a key, so a book that is too heavy to load could not be trashed. A copy would inherit it, and a key of that name that a user had stored would trash a book on upgrading. |
| A table of the API's | An owner would have to read it for every laptop, and a backup could pair it with another moment's log. |
| **An entry that the owner logs, and a time in the ledger** | Chosen. It loads no text, and takes the same 100 ms for any size, which is the archive's. Lists, the feed, backups and the archive carry ledgers already. It costs no byte outside the trash. |

The entry has the time of the erasure, so nodes cannot differ about it. Pins and cuts go on, so to a laptop the trash is time offline.

## A book and its comments

They have two owners, and no commit spans them.

- **Erasing.** Two deadlines would let an untrash bring back a book whose comments had gone. So only the book's owner erases. It first logs that the book is *doomed*, from which no untrash
  returns, then erases the comments, and then the book. A test kills the servers at each write of that, and untrashes as they start again.
- **Calls that cross.** Only the comments' owner moves them. It looks at the book, one look at a time, and logs what it has seen. At first the API did that, in a loop,
  and an adoption or a backup then parted the two for good ([OQ3](bugs/OQ3.md)).
- **A restore.** An adoption logs a trashing since the restore again, as it does edits. Nothing is erased during a recovery, since a laptop may yet show that the book was taken out.

Checking for the trash before every call would cost each a trip to the owner. Most calls find the ledger anyway, so only a 404 pays for asking why. A test sends every call to a book in the trash.

## Which dates are believed

A stored date may be from before an untrash that the store has lost, and a disk cannot know that it is old ([OQ7](bugs/OQ7.md), [OQ8](bugs/OQ8.md)).

| option | |
| --- | --- |
| Wait 20 s after a start, as cuts do | It saves only a book whose laptop is on. It was tried beside the last row too, and dropped: it added 20 s to an erasure, for a date within 20 s of a start. |
| Believe a date that is under an hour past | A failover then needs no rule, but an old disk that starts in that hour erases the book. |
| Store when each partition was last owned | Exact, but idle partitions would have to write all day. |
| **Believe a date only if this node was running when it came** | Chosen. It stores nothing. A failover's new owner was running, so no date changes. A restart of most of the store, or a jump of the clock, starts the watch again. |

Any other date becomes 14 days from now, as does one within 14 days of a restore or a loss. That is a Trash entry, so older laptops read it, and followers of the feed and webhooks
hear of the book once more. An adoption does not log it again, or it would put back a book that the laptop shows was taken out.

An old disk that starts shortly before the date, with no laptop back in time, still erases the book. Only 14 more days after every start could prevent that.

## One book from a backup

It is a copy whose original is in the request, and shares the copy's code. It takes the versions too, and their images. The command sends only that book. Restoring over a living book was
rejected: its laptops would be ahead of the log, which is a recovery. The flag is `--backup`, since `--from` already chooses between an archive and a backup in one place.

## What is left

- A copy from a backup has no anchors and no authors: all of it is the operator's import. Both would need the new characters' names to be matched with the old.
- Other laptops notice an untrash only at their next try, within about 30 s. The one that made the call tries at once.
- Offline, `stet.list()` has the books that the laptop holds, with their titles. The service's whole list is not kept there.
