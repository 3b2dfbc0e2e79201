# Returns at full size

[Grafts](grafts.md) had been run only at a tenth of the size, where co-editors' keys got fifteen times slower. This page is about running them whole, and about the other aims for late laptops.

All runs had **four cores of a crowded machine** for three store nodes, a server, two co-editors and every returning laptop. Each was made once. So the times are upper bounds, and small differences mean nothing.
Write a book once (`bench/away.sh DIR -away 30 write`, which took 16 minutes), and run the returns on copies of the directory.

## Why the keys were slow

The benchmark was to blame. Its 29 returning laptops loaded their snapshots in the co-editors' process, so each key queued behind them for a core and for the garbage collector.
They now have a process of their own, at a low priority. With the same nodes, at a tenth of the size:

| | keys over 100 ms | p50, ms | p99, ms | the last is saved, s | and up to date, s |
| --- | --: | --: | --: | --: | --: |
| one process | 26 of 96 | 35 | 388 | 4.1 | 9.4 |
| two | 0 of 109 | 5 | 46 | 4.1 | 10.7 |

That makes the product no faster. We also looked for three faults in the service.

- **Does a key wait for a returner's job?** No. Only edits under a cold pin are held, and a push needs neither a core of the compactor nor its memory. A job that is waiting does put off a cut,
  which a key needs only when the book is nearly full. And a laptop that reconnects from further back than the owner's memory waits for the thaw that is under way.
- **Is the window decoded again and again?** Yes: three times for a graft, and five for a thaw. Two of those only weighed the job, and waited for a core to do so. The ledger now gives that weight.
- **Is it quadratic?** Yes. Each graft and thaw applies all the earlier cold edits of the window, and no cut folds them while laptops keep coming. That is still so, but it now costs by the stretch of typing, and not by the key.

## A Monday

`others -backlog 20000 -within 1m` has the 29 set out over a minute, each with 20,000 keystrokes. The book is a tenth of the size, so they bring ten times its length.

| | saved: half, last, s | up to date: half, last, s | keys: p50, p99, ms | the owner's node, MiB |
| --- | --- | --- | --- | --: |
| before | 5.5, 9.7 | 11.2, 25.0 | 7, 364 | 1,879 |
| weighed from the ledger, and [keys joined](../text/typing.go) | 4.1, 9.7 | 6.8, 18.7 | 6, 320 | 1,147 |
MONDAY3

A key that is held as an edit takes 250 bytes, where the ledger weighs it as one. So the node had been taking far more memory than it had reserved.

Where the owner's time went in the second row, of 103 s of processor time in a minute:

| | s |
| --- | --: |
| decoding the shelf's cells, for grafts | 29 |
| the same for thaws, about | 21 |
| decoding the cells' runs alone, for the outlines | 8 |
| packing the window into each answer's trail; it is now packed once for a thaw | 7 |
| reading the window | 5 |
| collecting garbage | 8 |
| under the partition's lock, gathering batches and logging them | 0.6 |

**So each batch costs a pass over the shelf,** and a dozen small batches cost a dozen times what one large one does. Keeping the decoded cells between batches would end that, for about 25 bytes an item: gigabytes for the full-size book. We did not build it.
The lock is not what holds keys up. A graft and a thaw each took half of the node's cores, so together they left none. They now share three quarters, and one that is alone gets all of those.

FULL

## A cut that costs what changed

`go run ./bench/cut -marks visible -alone`, in ms of processor time, once each. All 250,000 marks are visible, and nobody is away.

| | a cut after typing | one that keeps a version | the first after a rest | the last | kB while busy | kB at rest |
| --- | --: | --: | --: | --: | --: | --: |
| one snapshot | 428 | 1,289 | 744 | 988 | 1,153 | 681 |
| on a shelf | **64** | 1,554 | 1,319 | 1,534 | 1,232 | 646 |

| option | verdict |
| --- | --- |
| Shelve every heavy book, for good. | A newcomer to a book at rest would wait for a thaw of its tight cells, about 2 s, to save work that nobody waits for. |
| Shelve it from its first busy cut. | A short visit then costs more than it did: about 1.1 s for getting there and back, against 0.36 saved at each cut. |
| **Shelve it once four windows in a row have had edits, and until one has none.** | By then the plain cuts have cost what the change does, so no way of working pays much over twice the least. A day's typing costs about a quarter. |
| Shelve the typical book too. | The design measured 44 ms against 31, and 140 more for each thaw. |
| Keep the last version's reading in memory. | The design measured 1,830 ms against 980 for a cut that keeps one. That is a second copy of deleted text, which erasure would have to find. Not built. |

It needs an archive, as every shelf does. No pin goes cold for it, or a backup's would be released, and its restore would no longer be exact.

CODER

## Takeovers' terms

A takeover adds 7 bytes to a ledger: 120 of them took it from 304 to 1,048, with its samples. [Forgetting old terms](bugs/KN109-moves-and-terms-stay-for-ever.md#terms) had failed, so we tried keeping only 32 bits of each
([the patch](../experiments/forgetting/short-terms.patch)). Twenty takeovers added 188 bytes with it, and 188 without. We had taken terms for 64 bits, but they have 35, and both lengths take five bytes.
Any exact test of an old position needs each term's end and some bits to tell it from a fork's. So this can shrink, but it cannot level off. A takeover each day adds 2.6 kB a year.

TABLE
