# Work on disk that follows what changed

## The problem

Trimmed bytes must leave the files within `--sweep`. So after any write, a node compacted its whole key range, every 100 s.
With 1.93 GB stored and two keystrokes a second, each node wrote 4.05 GB in 200 s, and its disk peaked at twice what was stored. A start
read everything twice: 6.5 s at that size. A repair rewrote everything too.

## Sweeping

| option | outcome |
| --- | --- |
| Remember the deleted keys, and compact around each | Not built. The list would have to survive a crash. And it does not help: one flush has keys from end to end, and a compaction takes in all that lies below its input. |
| Compact only the tables above the bottom level, with tables of 1 MB | Erasing three scattered values of 100 kB, out of 20 MB, wrote **10.9 MB**. |
| **The same, with each flush cut where an untouched table begins** | **2.1 MB** |
| Pebble's blob files | Not built. In 2.1.7 a blob file holds many values, and is rewritten by a ratio of garbage and an age. No call says "now", so there could be no deadline. [They were tried later](bytes-written.md), with one value in each, and stalled commits. |
| A file of our own for each large record | Not built, since the third option was enough. It would add a second sync to a commit, orphans after a power cut, and a second kind of file to copy, scrub and salvage. |

The third option stalled large libraries, and has given way to [a middle level](a-middle-level.md).

The cuts use Pebble's `SpanPolicyFunc`, which is marked experimental. They are only advice: if a later Pebble ignored them, erasure would hold
and `TestASweepRewritesOnlyWhereSomethingWasDeleted` would fail. The rule that erases is just "take every table to the bottom", which has no state.

Three details mattered:

- Pebble flushes its write-ahead logs while it opens, before we can ask where the tables begin. That one wide file would make the first sweep after
  every restart rewrite everything. So the database is opened read-only first.
- Cutting at every table would make a file, and a sync, for each table that a busy flush touches. So a file runs on through touched tables, to about 32.
- Tables shrink as records die, and Pebble never joins those of the bottom level. We delete a key that does not exist on each side, and compact the range.
  At first that ran at the start of the *next* sweep, so a burst's tidying was charged to whatever came later.

## Starting

A directory has a summary of each live entry, in pages of 64 indexes, and is written with each move of the base. A key for each record would have
added about 30 bytes of key to 30 of summary. The directory is only a cache: if it does not match the base's digest, it is made again from the entries.
So there is no migration to interrupt. A disk of 1.5 GB that release 1.1 wrote took 4.2 s to start the first time, and 0.08 s the second.

Being in the order of the Raft log, it also answers "which logs have changed since this index", on any replica. My first feed was a list in memory,
with a full listing after a restart. But every partition's shipper asks every group, so one restart would have listed the library once for each partition.
The price of the second is that a log's last trim stays as a live entry, and that the pages stay in memory.

The records are then read in the background, at 20 MB/s. That is as safe as damage which comes a second after a start: reads check each record's sum,
copies check the digest, and votes rest on the Raft log above the base, which a start does read. A lone node that finds damage leaves a marker, so that its next start reads everything and refuses.

The leader still tells the library that entries are stored before it has synced them. The directory adds no path around that: its pages
go through the same ordered queue, after the entries that they describe, and the leader's own acknowledgement still waits for the disk.

## Repairing

If the damage is in one table, the new databases get hard links to the others, and only that table's range is excised and refilled. The hole is widened to whole tables,
since of a partly excised one Pebble keeps the file, with bytes that no sweep would reach. The damaged group is still copied whole.

Pebble looks for a single flipped bit whenever a checksum fails, by 327,680 checksums of the block. A repair reads a bad block three times, so one in a record of 2 MB
kept a node away for 88 s. I found no option for that.

## Results

`make library`: one store node with 12 partitions, on a shared machine with a load of 50 to 100 on 32 cores. Half of the bytes are books and half images.
For ten minutes a laptop types two keys a second. Every 20 s it has its manuscript cut, which trims old records, and opens another stored one.

| stored | written, MB | disk over stored | memory, MB | cold restart, s |
| --- | --: | --: | --: | --: |
| 1 GB | 115 | 1.00 | 139 | 0.3 |
| 3 GB | 129 | 1.00 | 169 | 0.3 |
| 9 GB | 139 | 1.00 | 269 | 0.9 |
| 500,000 manuscripts of 1.4 kB | 141 | 1.16 | 412, [with the test's garbage](#wrong-guesses) | 2.1 |
| 2 million | 146 | 1.16 | 869 | 5.6 |

The last row is from a run of its own. The old sweep would have written about 54 GB in the third row. *Extrapolated:* 200,000 books of 165 kB, as much again in images, and 1.8 million small manuscripts
are 23 GB on each of nine nodes, with 670,000 manuscripts. Light typing would then write about 20 GB a day on each, and a restart take about 4 s.
Each long-idle manuscript that is edited costs a megabyte or two besides. **Heavy editing of a large library was not measured.**

## Wrong guesses

- The first run wrote 125, 193 and 371 MB, and I blamed the joining of small tables. Most of it was the owner's first look at the images, five minutes after its
  start, which adds a note to a 24th of them. That is a real change, once for each image, so the test now waits for it.
- With 2 million, the node held 1,375 MB. About 550 are live, and Go keeps twice that, so a node now gives memory back when it is at rest.
  It then held 1,401: the test asked for the disk's size four times a second, and walking 3,000 files made enough garbage that the node was never at rest.

## What still follows what is stored

The scrub reads all the tables, at 16 MB/s. Each owner lists every log of versions, and looks at its own, every five minutes.
