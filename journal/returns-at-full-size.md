# Returns at full size

[Grafts](grafts.md) had been run only at a tenth of the size, where co-editors' keys got fifteen times slower. This page is about running them whole, and about the other aims for late laptops.

All runs but the one comparison that says otherwise had **four cores of a crowded machine** for three store nodes, a server, two co-editors and every returning laptop. Each row is one run. Two runs of the same thing differ by half, so only large differences in time mean anything.
Write a book once (`bench/away.sh DIR -away 30 write`, which took 16 minutes), and run the returns on copies of the directory.

## Why the keys were slow

The benchmark was to blame. Its 29 returning laptops loaded their snapshots in the co-editors' process, so each key queued behind them for a core and for the garbage collector.
They now have a process of their own, at a low priority. With the same nodes, at a tenth of the size:

| | keys over 100 ms | p50, ms | p99, ms | the last is saved, s | and up to date, s |
| --- | --: | --: | --: | --: | --: |
| one process | 26 of 96 | 35 | 388 | 4.1 | 9.4 |
| two | 0 of 109 | 5 | 46 | 4.1 | 10.7 |

That makes the product no faster. We also looked for three faults in the service.

- **Does a key wait for a returner's job?** Not by our reading of the code. Only edits under a cold pin are held, and a push needs neither a core of the compactor nor its memory. A job that is waiting does put off a cut,
  which a key needs only when the book is nearly full. And a laptop that reconnects from further back than the owner's memory waits for the thaw that is under way.
- **Is the window decoded again and again?** Yes: three times for a graft, and five for a thaw. Two of those only weighed the job, and waited for a core to do so. The ledger now gives that weight.
- **Is it quadratic?** Yes. Each graft and thaw applies all the earlier cold edits of the window, and no cut folds them while laptops keep coming. That is still so, but it now costs by the stretch of typing, and not by the key.

## A Monday

`others -backlog 20000 -within 1m` has the 29 set out over a minute, each with 20,000 keystrokes. The book is a tenth of the size, so they bring ten times its length.

| | saved: half, last, s | up to date: half, last, s | keys: p50, p99, ms | the owner's node, MiB |
| --- | --- | --- | --- | --: |
| before | 5.5, 9.7 | 11.2, 25.0 | 7, 364 | 1,879 |
| weighed from the ledger, and [keys joined](../text/typing.go) | 4.1, 9.7 | 6.8, 18.7 | 6, 320 | 1,147 |
| and the trail packed once, on a busier machine | 6.1, 8.7 | 11.9, 21.1 | 13, 179 | 702 |

With only 11 returning over 20 s, and nothing else of ours on those cores, the p99 was 59 ms.

The first and the last row were also run **on 32 quiet cores,** three times each in turn, with all 29 setting out within 30 s.

| | the last is saved, s | and up to date, s | keys' p99, ms | the owner's node, MiB |
| --- | --- | --- | --- | --- |
| before | 26.7, 18.1, 9.4 | 28.7, 25.6, 16.6 | 905, 870, 827 | 3,273, 2,088, 2,044 |
| now | **3.8, 4.5, 4.4** | 15.0, 15.5, 15.2 | **398, 221, 467** | 719, 747, 745 |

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

**Keys still stall, and we had wrongly blamed the cores:** on the quiet machine 18 of 430 took over 100 ms in every run. The cause was not isolated. A batch's original edits are decoded and counted twice under the partition's lock,
committed whole, and then decoded, counted and stored by each co-editor, all in front of the next key. By the profiles that is about 2 µs an edit in all, or 200 ms for five backlogs. A batch of over 512 KiB also makes followers ask again.
Smaller batches would shorten the stall, but take more passes. Logging a backlog's keys already joined would cure both.

## The full size

29 return at once to the hard book. The aims are 10 s, 30 s, 100 kB and 50 ms.

| | the machine's load, of 32 cores | saved, s | up to date: half, 90%, last, s | to a co-editor, kB | keys: p50, p99, ms |
| --- | --: | --: | --- | --: | --- |
| before the keys were joined | 43 | **8.8** | 40, 41, 41 | 37 | 4, 51 |
| as it is now | 125 | 12.8 | 50, 57, 57 | 43 | 6, 68 |
| [grafts and thaws share three cores](../experiments/shared-cores/README.md) | 89 | 12.8 | 42, 46, 46 | 39 | 6, 56 |

All are saved by one graft, so saving has no tail. The owner's node takes 2.9 GiB. Reading waits for one pass that [the engine needs 58 s of processor time for](grafts.md#measured), on two cores, and then for 29 laptops
to load on four. The limit is 10 s of decoding and a second for each laptop, which is 10 s on these cores. What stands in the way is that each answer is assembled, compacted and encoded by itself.

Sharing the cores was meant to keep one free for keys, and to give a lone job three. We landed it, saw 12.8 s against 8.8, and took it out. Then a run without it also took 12.8. So nothing is known,
and the simpler rule stays. If it is tried again, the graft should have the first claim: the thaw starts sooner, and keeps the cores.

**One returns with 100,000 keystrokes** (`first`). All saw them after 13.1 s, and after 24.9 while other loads had those cores too. Release 1.3 took 5 to 6 s on eight quiet cores, so the two cannot be compared.
Joining the keys was the attempt, but it spares only applying them. Edits all over the book need every cell decoded, once for the graft and again at the same time for the laptop's own answer. One pass for both would halve that.

**1,000 return to the copy edit** (`-book copy-edit -away 1000`), both times with the shared cores. Each laptop is closed once it is up to date, as they would hold over 20 GB.

| s | half | 90% | the last |
| --- | --: | --: | --: |
| a co-editor sees their words (second run) | 3.9 | 3.9 | 111 |
| they know that they are saved | 6.8, 4.8 | 58, 18 | 127, 136 |
| they are up to date | 135, 110 | 148, 134 | 155, 146 |

Keys meanwhile had a p99 of 38 ms both times, a co-editor was sent 520 kB, and the owner's node took 250 MiB. In an earlier run, which ran out of memory, the laptops had used 600 s of processor time when the owner had used 46.
So the tail is a thousand laptops loading on four cores. We infer that the last are those which ask once a thawed snapshot is at hand: they are not told to push first, and so push only after they have loaded it.
On a machine of its own that takes a laptop under a second, but it has not been run so.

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

## Stored bytes

One absent laptop adds 103 kB to the typical book, of which the cells are 88 and the spelled values 15. The aim of 1.5 times the floor needs about half of that gone. The design found the hard book's places within 2% of their bound,
and the typical book's bytes in old formats and labels (59 kB), Hides' sizes (21), places (20) and stamps (3). We asked whether the coder wastes any, with [four variants](../experiments/shelf-coder/README.md) at a fifth of the size.

| | the layers' cells, bytes |
| --- | --: |
| as it is | 21,280 |
| no short cut for answers that hardly vary | 21,280 |
| more of a number's digits are learnt | 21,311 |
| weights learn half as fast | 21,295 |
| four times the counters | 21,204 |
| all four | 21,237 |

It seems not to. The generator's marks and sizes are random, and we take the bytes for that randomness. Fewer bytes would take keeping fewer facts, and [rounding the sizes](what-hides-cost.md#a-second-attempt) has been shown to change readings.

## Takeovers' terms

A takeover adds 7 bytes to a ledger: 120 of them took it from 304 to 1,048, with its samples. [Forgetting old terms](bugs/KN109-moves-and-terms-stay-for-ever.md#terms) had failed, so we tried keeping only 32 bits of each
([the patch](../experiments/forgetting/short-terms.patch)). Twenty takeovers added 188 bytes with it, and 188 without. We had taken terms for 64 bits, but they have 35, and both lengths take five bytes.
Any exact test of an old position needs each term's end and some bits to tell it from a fork's. So this can shrink, but it cannot level off. A takeover each day adds 2.6 kB a year.

## The aims

| | the aim | measured | |
| --- | --: | --: | --- |
| 29 return: the last is saved | 10 s | 8.8 and 12.8 | met in the quieter run |
| the last reads the present | 30 s | 41 and 57 | **missed** on four cores |
| sent to each co-editor | 100 kB | 37 and 43 | met |
| their keys meanwhile, p99 | 50 ms | 51 and 68 | **missed,** narrowly |
| 1,000 return: the last is saved | 30 s | 127 and 136; 90% are seen in 4 | **missed,** with all on four cores |
| 100,000 keystrokes are seen by all | 3 s | 13 | **missed** |
| a cut after typing, all marks visible | 70 ms | 64 | met from the fifth in a row, with an archive |
| the typical book with one away | 1.5 × | 1.82, unchanged | **missed** |
| a Monday: the others' keys, p99 | 100 ms | 221 to 467 on quiet cores, from 870 | **missed.** It had one book, and no library around it |
| a book of steady length, with one away | 10% | 10.7% | **missed,** narrowly; see [dropping moves](dropping-moves.md#while-pins-are-cold). With nobody away it was not run again at full size |
| takeovers' terms level off | | 7 bytes each | **missed** |
| random histories read as the replay | a million | 28,047, with cold pins | **far fewer.** No reading differed, but three seeds seemed to lose a letter after undos (RT2), which was [the checker's fault](attacking-returns.md#rt2-the-checker-was-wrong). The simulator ran its usual seeds, and no audit was run |
| sizes, and `stetlab replay` | no worse | sizes within 0.1% or smaller; 3 to 10% more processor time | three scripts, three times each, against c815019e. **The time is missed,** or else noise: the start of this work was within 5% of either |
