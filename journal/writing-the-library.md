# Writing the library

A run of `stetlab load books` first writes its manuscripts. [At full size](where-the-time-goes.md) that took 14 minutes, and seven shards gave up. The aim is five minutes.
**That has not been shown, and nor has a gain of three times: it is about 1.4 on one machine and on 31.** The later changes below were measured only on four cores.

## The limit was the cores that cuts may use

On one machine of 32 cores it wrote about seven books a second, with the cores 72% idle. My first guess was the disk, since it wrote 35 times the text; but [that figure is too high](bytes-written.md).
`stet cluster` gives each node four cores, and cuts had a quarter of those. So three cores did all the cutting, which is half of the stores' work. At full size, two of each node's eight did.

| change | measured on | before, s | after, s |
| --- | --- | --: | --: |
| Cuts borrow idle cores, and light ones go first | 32 quiet cores, scale 0.02 | 38, 34, 34 | 24, 30, 25 |
| The same | 31 machines, scale 0.25, one run each, with other changes between | 558 | 410 |
| [Large records in blob files](bytes-written.md) | 4 shared cores, scale 0.01, one run each, with other changes between | 46 | 39 |
| The load has four short manuscripts under way in place of a book | 4 shared cores, which were full; scale 0.005 | 21, 26 | 24, 23 |
| Cuts that only tidy up wait for the others | the same, with `--settle 4s` so that they fall within the stage | 30, 29 | 25, 26 |

The blob files are not in the release. With them a later run on 31 machines took 552 s, and [one at full size failed](the-last-run-at-full-size.md).

**Borrowing.** Five times a second the pool takes what it has used and what was idle, less half a core, up to three quarters of all. A piece of work cannot be interrupted, so a core returns when its piece ends,
and the slow pool borrows none. Threads of a low priority were not tried: one that is off its core would hold up the Go collector's pauses, and so every keystroke.
A cut now keeps its place in the line for all of its pieces, and a book lets lighter ones pass for up to 2 s.

**Tidying.** On 31 machines the short manuscripts took over half of the stage, at 5 s each, though one takes 50 ms on an idle node. Counting cuts showed why. Two minutes after its first cut, every manuscript has a second,
to drop what its writer's pin had kept, and most books a third. So a stage that lasts over two minutes doubles its own work, and all of the load's workers end up in the line of the slowest node.
Those cuts now let others go first for up to 150 s, unless text is due to be erased. If typing begins meanwhile, they are not needed.

## What stands in the way

On the 31 machines, while books were written, the stores were 10 to 20% idle, and hosts took up to a third of some. Cuts were 59% of their processes' time: block sorting 25%, and undoing it 17%, partly to check each snapshot before it is the only copy.
On one machine the three stores have 12 cores, and at scale 0.02 their work was 200 s (measured on crowded cores). So even all 12, with none kept for keystrokes, would gain little over twice. Beyond that it takes a cheaper packing.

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
