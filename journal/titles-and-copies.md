# Titles and copies

**The problem.** A backend had only names, which never change. It kept titles in its own database, where an offline writer could not set them, and
it had to fetch a book to learn whether that had changed. Copying meant an export and an import, after which every remark was unverified.

## Where a title lives

A list reads one record for each manuscript: its file's head, which holds the ledger. Only the chosen option was built.

| | |
| --- | --- |
| A third manuscript, as for comments | It doubles a library's files and pins, needs its own grant, and a list would load a text for each row. |
| A table that only the API writes | It does not work offline. |
| An invisible mark on the text, as for anchors | An empty text has nothing to carry it, and the carrier can be deleted. A slot could, but a list would learn the title only at a cut, minutes later. |
| A new kind of log entry | The outbox, pushes, checksums, adoption and the trail would each have to learn it. |
| **A mark that names no characters, which the ledger folds** | Chosen. It travels as any edit does, and does nothing to the text. The ledger is already in each head, snapshot, backup and archive, and shelves never see it. It takes one flag of the ledger's format. |

**The last in the log wins,** and not the highest stamp. Stamps would need a removed key's name to be kept while any older pin is, with no bound.
The price is that a title which was set offline on Monday, and arrives on Friday, replaces Wednesday's.

A laptop sets at most 32 keys, and the owner takes 96, so that three who are apart can each fill the map. A fourth's edits wait until somebody removes some.

Three places would have gone wrong silently:

- Every delivery hashes the ledger. So the details are an immutable value with their hash beside them. The least of five runs of `BenchmarkHashWithDetails`, on a busy machine, was 454 ns with none and 534 ns with 16 kB.
  They are still written with each ledger, which for a book that is being typed in is about twice in 20 s.
- Erasing versions keeps a ledger for good, and would have kept the title in it.
- A trail keeps the values of marks from under a cold pin. Those of details are now always blanked.

A late merge compares details with its base's, key by key. I first thought that broken, but the test's service kept no versions, and so no base. Without one, a laptop adds only the
keys that the service lacks, and tells its user if others differ.

## The time of the last change

Entries have no times, and one in each would add to every keystroke. An entry with a time in each round would go to every follower. So the head is dated when it is written, if the ledger's
last change has moved. That is at most two rounds late. Backups do not have heads, so after a restore it is the last cut's time.

With 2 million manuscripts in a store in memory, a page of 200 takes 2.7 ms. The first took 1.2 s, since a server lists all names again once its list is 5 s old. It did that before, too.

## Copies

A copy writes to the comments' log, to one for each image, and to the text's. No commit spans them. Writing the others before the manuscript exists would leave nothing to see after a crash, but whoever made
that name next would inherit them. Erasing the manuscript after a failure could erase a repeat that had succeeded. So it is made first, and its text comes last, in one entry.
**A broken copy is thus empty, and not absent.** A receipt in its comments names the original, so that two copies to one name cannot mix.

A signature covers its manuscript's name, so that a "Yes" cannot be moved to another book. A line that said "signed for that other name" could be written by anybody. So the service checks each
signature in the original, and signs again, under a certificate with the same subject, name and tokens. Readers need no new rule, and revoking the author reaches the copies.
A signature that fails in the original is removed: the test plants one that was made for the copy's name. Guests are known by their keys, so they cannot reword their remarks in a copy.
