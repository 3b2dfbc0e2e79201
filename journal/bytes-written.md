# Bytes written

**The problem.** [At full size](where-the-time-goes.md) the stores reported 332 MB/s, where three copies of the data are 39. The aim was 80, or half at a tenth of the size.
**Both are missed.** Much of the 332 was never written. Blob files cut Pebble's compactions to a quarter, but stalled commits, and [were taken out](#the-blob-files-were-taken-out).

## The figure was wrong

`stet_store_written_bytes_total` is the kernel's `write_bytes`, which counts what a process makes dirty in the page cache, a folio at a time. Pebble reuses its write-ahead logs,
and one that was first filled by long writes is cached in large folios. Each commit then counts as a whole one, though ext4 writes only the blocks that changed.

| 2,000 writes of 1,300 bytes, each synced; Linux 7.3, ext4 | charged to the process, each | the whole device meanwhile, with others' work; the least of three |
| --- | --: | --: |
| into a file that was filled 4 kB at a time | 5.4 kB | 8.8 kB |
| 32 kB at a time, as Pebble does in a burst | 34 kB | 14 kB |
| 1 MB at a time | 1,050 kB | 11 kB |

It shows in a run: three stores were charged about 30 MB/s until a sweep replaced the logs that the library had been written through, and 7.5 afterwards, under the same load.
Filling logs in small pieces would have lowered the figure and saved nothing, so that was not done. `stetlab load table` now also reads the devices' own counts. **Compare only those.**

## Keeping large records out of the tables

One store node, by Pebble's own counts. `bench/books.sh --scale 0.01 --seed 11 --duration 200s` on four shared cores, one run each, with the writing of the library and three sweeps:

| MB | write-ahead log | flushes | compactions | all |
| --- | --: | --: | --: | --: |
| partitions' logs, before | 197 | 186 | 240 | 623 |
| with blob files | 198 | 186 | **57** | 441 |
| files and snapshots, before | 90 | 80 | 84 | 254 |
| with blob files | 92 | 84 | **26** | 202 |

The two sweeps in calm time rewrote 33 and 34 MB of files and snapshots, which was nearly all of them. They now rewrote 8 and 18: the small records, some twice as tables were joined.

With `--erase-within 40s`, at scale 0.003 for 100 s, a node sweeps about 35 times. Its compactions of files and snapshots wrote 406 MB before, and 83 after. Erasure was in time in both,
and the three disks grew alike, from 43 to 50 MB. The load called only the first run level: stored bytes were 11 MB throughout it, and went from 10 to 11 in the second.

| option | outcome |
| --- | --- |
| Pebble's blob files as they come | They do not erase: a dead value stays until all in its file are dead. |
| The same, and Pebble rewrites each one that has a dead value ([the patch](../experiments/shared-blob-files)) | Built, and it erased. But in 2.1.7 any failed read during a rewriting panics, in Pebble's own goroutine. A flipped bit would stop the node at each start. |
| **One value in each blob file, which is never rewritten** | A sweep erases by the same rule as before, and nothing changes in what is synced when. |
| A table for each large record | Not built. Small records lie between them, so each flush would need a file for each gap that it touches. |
| Files or a write-ahead log of our own | Not built. They would save the copy in the log too, but need their own rules for torn writes, views, repairs and erasure. |

Pebble has no setting for one value in a file. So a flush is told to end its table after each large value, which is only advice; and a hook that sees each value refuses it while a blob file is open,
which is the rule. `TestNoBlobFileHoldsTwoValues` takes the advice away. A blob file costs three syncs, so beyond 40 large values a second, as when a node is refilled, they stay in the tables as before.
So do those of earlier releases, until they are replaced.

Pebble also panics if a blob file is missing or its footer is damaged, and does not look for them as it opens. So each read is checked before Pebble sees it, and a start checks that all exist.
The existing tests of damage found that. The list of blob files comes from a call that is meant for debugging; a later Pebble without it would not compile.

## The blob files were taken out

They had been measured only in bytes, on four crowded cores. On 32 quiet ones, `make bench-books SCALE=0.1` for 40 s, three runs each:

| | the baseline | with blob files | without |
| --- | --: | --: | --: |
| a key to a co-editor at p99, ms | 40, 56, 39 | 31, **248, 258** | 40, 40, 36 |
| the longest, ms | | 148, 621, 713 | 138, 146, 147 |
| written by the whole command, GB | 34.5 | 26.5 | 32.1 |

The first two columns took turns, and the third ran afterwards on another host, so the host is not ruled out. In the slow runs the stores' disks shrank by 2 GB within the 40 s.
So the likely cause is that making and deleting thousands of files holds up the log's syncs, on the same ext4 disk. That was not isolated.
On separate machines, [writes stalled for over 2 s](the-last-run-at-full-size.md) in one run with blob files and probably in the other, and there was no budget to run those again without.
A fifth of the bytes is not worth that, so the release has Pebble's tables as before. [The patch](../experiments/blob-files) is kept. Pacing the deletions was not tried.

## What stands in the way

Each byte is still written twice, to the log and by a flush. That alone is 78 MB/s at full size, so 80 cannot be had on Pebble's log. Besides, in the calm part of the run above, a node wrote:

| MB/s | |
| --- | --: |
| the partitions' write-ahead log, and again its flushes | 0.30 and 0.26 |
| rounding 390 syncs a second up to pages of 4 kB (an estimate) | 1.6 |
| files and snapshots: log, flushes and compactions | 0.12, 0.10 and 0.15 |

The rounding follows the rate of commits and not of edits, so it matters less in a busier node. A partition's records live about 30 s, and a memtable that outlasted them at the peak would take over 100 MB.

## The rest of a store node's time

A profile of 20 s at scale 0.007 is flat, and two fifths of it is the kernel: syncs 12%, writes to peers 10%, the archive's directory 6%, Raft's library 5%, Pebble's batches 4%, cuts 3% and reading records 1.5%.
Only fewer commits would change that, which is [the live path's choice](fewer-packets.md). Nothing here was changed for it.
