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
- **Calls that cross.** Each changes the book, makes the comments follow, and looks at the book again until the two agree. Whoever writes last sees the last state.
- **A restore.** An adoption logs a trashing since the restore again, as it does edits. Nothing is erased during a recovery, since a laptop may yet show that the book was taken out.

Checking for the trash before every call would cost each a trip to the owner. Most calls find the ledger anyway, so only a 404 pays for asking why. A test sends every call to a book in the trash.

## One book from a backup

It is a copy whose original is in the request, and shares the copy's code. It takes the versions too, and their images. The command sends only that book. Restoring over a living book was
rejected: its laptops would be ahead of the log, which is a recovery. The flag is `--backup`, since `--from` already chooses between an archive and a backup in one place.

## What is left

- A copy from a backup has no anchors and no authors: all of it is the operator's import. Both would need the new characters' names to be matched with the old.
- A laptop that leaves a book in the trash believes that its pin has gone, as after a deletion. If the book comes back, the pin stays until it expires or is retired.
- Other laptops notice an untrash only at their next try, within about 30 s. The one that made the call tries at once.
- Offline, `stet.list()` has the books that the laptop holds, with their titles. The service's whole list is not kept there.
