# Writing the library

A run of `stetlab load books` first writes its manuscripts. [At full size](where-the-time-goes.md) that took 14 minutes, and seven shards gave up. The aim is five minutes.
**It has not been met: the stage is as fast as it was.** This is what is known, and what was done about the shards.

## Where its time goes

On one machine of 32 cores it takes 37 to 47 s at scale 0.02, and 167 to 245 s at 0.1. That is about seven books a second whether 130 or 390 are under way, with the cores 72% idle.
So three store nodes have some limit on throughput that is not cores.

| at scale 0.02, with about 170 MB of text | | measured on |
| --- | --- | --- |
| the books, and the short manuscripts | two thirds of the time, and a third | 32 quiet cores |
| written to the disk, in a whole run | **6 GB, 35 times the text;** the disk was busy for 27 to 30 s of about 60 | the same |
| the stores' processor time | 203 s. Cuts take 86, of which packing is 44 and unpacking 28. Reading Pebble takes 12 | 4 crowded cores |
| written by one store node | 1.8 GB, for about 280 MB of logs and 140 of files | the same |

Two limits fit these figures. Neither has been isolated.

1. **The disk.** The stage writes about 150 MB/s at scale 0.02. At full size that is 25 GB for each of 12 nodes, or three minutes at this rate.
   A book passes through a partition's log and then through its file, and Pebble writes each several times. Keeping large records out of its tables would help the stage as it would the peak.
2. **Cuts have a quarter of a node's cores,** and queue for those in order (`compactor.Pool`). That is why they wait while cores idle: on a node of eight, two cut, and one more takes the heaviest books.
   A cut queues anew for each piece of its work, so a short manuscript's, of a few milliseconds, waits twice or more behind books of 400 ms. On 4 cores a book's cut took 6 s for under 1 s of work.
   At full size, 4,300 s of cutting on 24 to 36 cores is two to three minutes at best. `host.SpareCores` could say when to lend more. But only two fifths of those stores' cores were idle, so that gives at most 1.7 times.

The rest of the 14 minutes was probably the starved node, and its 134 takeovers.

## What failed

**Three lanes** ([the patch](../experiments/library-in-lanes)). The load writes the longest first, so one kind of work at a time. Writing marked books, other books and short manuscripts side by side should have
turned a sum into a maximum. Three runs of each in turn, at scale 0.02:

| | the stage, s | written in the run's first 5 s, MB/s |
| --- | --- | --- |
| longest first | 41, 37, 47 | 58, 57, 46 |
| three lanes | 34, 41, 41 | 121, 113, 112 |

The short manuscripts were written in 5 s, but the books only took longer. And the run then began while the stores were, it seems, still compacting them, which would have spoiled its figures.
It might still gain on machines that are a round trip apart.

**Not tried:**

- *Loose cuts in the stage* would save most of the cutting. But the run's first cuts would then have less to unpack than a real library's, and than the baseline's.
- *Reusing a library.* The check replays every edit, and each writer has a pin, so the load would have to store its records and every laptop, beside a copy of the stores' disks. That pays only while the same machines are kept.

## A shard can join again

Shards met in a manuscript, with one line each when ready. One that gave up left the others waiting for ever, and could not start again, since its manuscripts were half written.
Now a shard also writes a line when it begins, only its last line counts, and each try has names of its own. `books-machine.sh` tries three times, with a patience of five minutes.
A shard that finds the run started is told so at once, and not after it has written its books. The price is that a try begins again from nothing, and the last one's manuscripts stay stored.
