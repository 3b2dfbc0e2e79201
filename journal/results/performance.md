# Performance

> These runs were of code from before 1.0. [The current results](../../docs/results.md) replace them.

At 80,000 edits a second for ten minutes nothing was lost or wrong, in four runs of four, on 7.6 to 10 cores.
**No run met the gates of 50 and 150 ms** from a keystroke to a co-editor:

| commit | machines | p50 | p99 | p99.9 | cores |
| --- | --- | --: | --: | --: | --: |
| ab81357 | 1 ms apart | 26 | 188 | 565 | 7.7 |
| b1085a0 | the same | 24 | **62** | **737** | 7.6 |
| eee929e | [2 ms apart, on overloaded hosts](#the-newer-code-on-slower-machines) | 50 | **205** | **426** | 10.1 |
| f36fb73 | [2 ms apart, and quiet](#the-newest-code-on-quiet-machines) | 40 | **116** | **262** | 8.9 |

The newer code takes cuts in the background, which removes the second run's worst tail
[on a quiet machine](../cuts-without-a-pause.md). The machines differed, so these rows do not compare the versions.
All that follows is of b1085a0 and before, up to the sections on the newer code.

Each figure here is one run. [Every result line](peak/results.jsonl) is kept, with its commit. Other pages have
[a fleet of 250 machines](fleet.md), [one machine, the baseline and the peer](one-machine.md), [faults](faults.md),
[bytes on disk](footprint.md), [the engine](engine-performance.md) and [the browser](browser-performance.md).

## The machines and the commands

Nineteen virtual machines, 1 ms apart: 3 stores and 8 servers of 4 cores, and 8 of 8 cores for the laptops. Their traffic passes
through tunnels that take cores of their own (not counted). Their speeds vary, by up to 2 times. Laptops connect without TLS, and
share one real, synced database for each 1,000. Stores and servers run as in [operating.md](../../docs/operating.md), with the defaults. Then:

    stetlab load --servers … --store-http … --token … --shard N/8 --start-at T --summary N.json \
        --laptops 30000 --docs 10000 --rate 80000 OPTIONS              # on each laptop machine
    stetlab load merge *.json --timeline t.jsonl && bench/plot.py timeline t.jsonl

Only the ten-minute runs had 100,000 manuscripts stored. The [workload's](../../bench/load.md) full-size manuscripts have 1.2 million
characters ever typed, not 9 million. No run lost, doubled, refused or misread an edit.

## The peak

`--stored 100000 --duration 600s`: 48 million edits and 70,917 cuts.

![Waits and rates over ten minutes](peak/peak.svg)

| ms | p50 | p99 | p99.9 | longest |
| --- | --: | --: | --: | --: |
| acknowledged | 3 | 11 | 49 | 1,949 |
| saved | 23 | 52 | 129 | 1,966 |
| **seen by a co-editor** | 24 | **62** | **737** | 1,998 |
| … made online, outside the ten busiest manuscripts | 23 | 48 | 123 | 590 |
| … on the ten busiest | 24 | 71 | 844 | 1,998 |
| seen, in the first run (ab81357; [what changed](../peak.md)) | 26 | 188 | 565 | 1,909 |

The p99 of each of the ten: 60, 75, 104, 60, 70 (the crowds), 40, 56, 55, 71, 43. Two seconds in three had a p99 within 50.

| cost | |
| --- | --- |
| cores | 5.87 for servers and 1.74 for stores; the limit is 12 |
| for each core | 10,500 edits and 83,000 deliveries a second |
| servers' memory | 2.4 to 2.6 GB, and 3.7 at the start; the limit is 8 |
| stores' memory | 0.9 GB after a minute and 1.6 after nine, still rising; [since fixed](../commit-path.md#memory) |
| three stores' disks | 1.35 GB after a minute and 1.44 after nine |
| on the wire for each edit | 39 bytes up, and 253 down to all co-editors, without TCP's headers |
| to disk for each edit | 682 bytes on the three stores, and 3,970 on all laptops |

The highest rate within 50 ms was not searched for on these machines. On one machine it is 30,000 a second, in runs of 15 s.

## Events, at the peak

| | options | result | target |
| --- | --- | --- | --- |
| burst | `--burst 240000` | p99 up to 258 ms during it, and 36 within 2 s after ([plot](peak/burst.svg)) | back within 5 s |
| a week's backlog | `--returners 1 --backlog 100000` | merged both ways within 590 ms | 2 s |
| 3,000 return | `--returners 3000 --backlog 1000` | all caught up in 1.9 s. The others' p99 was 244 ms over 30 s, but **600 and 800 in those two seconds** | 20 s; 250 ms |
| a third reconnect | `--reconnect 0.33` | caught up in 379 ms; the others' p99 121 ms in that second | 20 s; 250 ms |
| a new laptop opens a full-size manuscript | throughout | 77 ms at p50, 287 at most | 300 ms |
| 100 at once, all on one laptop machine | `--openers 100` | **861 ms** | 300 ms |
| 104 at once, over 8 machines, with no other load | a script of `online` steps | 160 ms | 300 ms |
| 3 MB pastes and select-all formatting | `bench/neighbour.py` as a second load | the others' p99 was within 50 ms in 19 of 20 seconds, and **57** in one | 50 ms |
| a server loses power (twice), is paused, cut off, cut off one way, or cut off from the store | | saving stalled for 893 and 1,129, 1,142, 1,137, 1,904, and 1,413 ms | 2 s |
| the store's leader is killed (twice) or paused | | 497 and 411, and 1,124 ms; the backlog was gone within 3 s ([plot](peak/faults.svg)) | 3 s; 5 s |

A first burst run, in which five shards started up to 9 s late, had waits of up to 11 s and recovered as quickly. The bad neighbour
ran in its calm second half. In the fault run, laptops that were only watching took up to 10 s to leave a silent server; b1085a0
was meant to make that 2 s, but some still sat out a pause of 6 s in the later run. That has [since been mended](../faults.md#coming-back): 2.7 s on one machine.

## Other conditions

| | seen p50 / p99 / p99.9, ms | cores |
| --- | --- | --: |
| an 80 ms round trip with 1% loss, at the peak | 103 / 360 / 582 | 8.7 |
| every manuscript full-size, **at a tenth of the load** (`--full 1 --age 1 --laptops 3000 --docs 1000 --rate 8000`) | 15 / 32 / 41 | 4.1 |

## Scaling out

Each server and store node is held to one core with `taskset`, with 4 partitions for each server. The runs last 12 s, with no
full-size manuscripts (`--full 0`), and laptops in proportion to the rate. The four stores share three machines and their disks.

| | edits/s offered, and seen p99 | | |
| --- | --- | --- | --- |
| 1 server, 1 store | 10,000: 35 ms | 20,000: 82 ms | 30,000: 729 ms, saturated |
| 4 servers, 4 stores | 40,000: 48 ms | 60,000: **958 ms** | 90,000: 1,049 ms, saturated |

The highest rates tried that stayed within 50 ms differ by 4 times, and the saturated ones by 3 (29,256 and 89,154 saved a second).
The steps are coarse, and the smaller cluster's true limit lies between 10,000 and 20,000, so **3 times within the gate is not proved**.

## The newer code, on slower machines

The same nineteen sizes and commands, at eee929e. These machines were 2 ms apart, and their hosts were overloaded: at times one lost 70% as much time
to other guests as it used. Four such machines were replaced after the first two short runs, and others then took their place as the worst.
For scale, the earlier code (28889c4) gave p50 51 and p99 97 ms here in 15 s, and the newer 44 and 111 in the 20 s with the openers.

![Waits and rates over ten minutes](peak/peak-slow.svg)

| ten minutes, 48 million edits and 57,717 cuts | p50 | p99 | p99.9 | longest |
| --- | --: | --: | --: | --: |
| acknowledged, on the laptop alone | 5 | 83 | 229 | 1,363 |
| **seen by a co-editor** | 50 | **205** | **426** | 1,436 |
| … on the ten busiest | 52 | 215 | 434 | 1,408 |
| … on the best laptop machine, and the best with a crowd | 40, 42 | 84, 97 | 119, 172 | |
| … on the worst, which lost 45% | 77 | 303 | 533 | |

The p99 of each of the ten: 162, 174, 129, 307, 97 (the crowds), 77, 92, 96, 274, 266. Servers used 7.99 cores and stores 2.06.
From the first minute to the last, the servers' memory went from 2.4 to 2.6 GB (3.5 at most), the stores' from 0.53 to 0.67, and
their disks from 1.30 to 1.46 GB. So all three were still rising by about 1 to 3% a minute, with the text growing too.

| event | result | target |
| --- | --- | --- |
| burst (87b057d) | nothing lost; p99 up to 7.7 s, and back at its usual 200 to 250 ms **6 s** after. One edit waited 13.8 s | 5 s |
| 3,000 return, before any machine was replaced | all caught up in 8.4 s; the worst second's p99 for those who stayed was **1,425 ms**, and 170 to 370 before they came | 20 s; 250 ms |
| 100 open at once | **1,031 ms** | 300 ms |
| a server is killed (twice) or paused (87b057d) | saving stalled for at most 1,308, 1,714 and 1,529 ms on seven laptop machines, and **2,174** on the eighth | 2 s |
| the store's leader is killed (twice) or paused | 663, 527 and 1,410 ms on the seven, and **5,552** on the eighth | 3 s |

The eighth was starved: its laptops took up to 1.1 s to write to their own disk. Its 5.6 s came 13 s after the kill, while the other seven saved normally.
[One quiet machine](one-machine.md) says more about the newer code than these runs can.

## The newest code, on quiet machines

The same ten minutes at f36fb73, with `--seed 7`, on machines 2 ms apart whose hosts hardly ever paused them. The stores had 8 cores, and the
laptops 17 machines of 4 or 8.

![Waits and rates over ten minutes](peak/peak-quiet.svg)

| 48 million edits and 52,482 cuts | p50 | p99 | p99.9 | longest |
| --- | --: | --: | --: | --: |
| acknowledged | 4 | 16 | 48 | 457 |
| saved | 40 | 114 | 225 | 1,810 |
| **seen by a co-editor** | 40 | **116** | **262** | 1,892 |
| … on the ten busiest | 40 | 118 | 279 | 1,892 |

No second had a p99 within 50 ms. Servers used 6.94 cores and stores 1.99. A commit took 11 to 18 ms on average, by server, and the tunnels of five
servers dropped packets. From the second minute to the tenth, the servers' memory went from 2.4 to 2.6 GB, the stores' from 0.61 to 0.69, and their disks
from 1.34 to 1.41 GB, with the text growing too.

Minutes earlier, [the fleet](fleet.md) had p50 25 and p99 74 ms at the same rate on the same stores. There each partition had a server to itself,
and laptops reached their relays over loopback. So more servers may be worth 15 ms, but that was not tried apart.

## Sizing

- Allow a server core for each 10,000 edits a second, about 90 kB for each connected laptop, and one server to spare.
- Much of the cost is for each commit, not each edit: a tenth of the load still took 4.1 cores. A small cluster does better
  with fewer `--partitions`, which must be chosen at the start.
- One store of three 4-core nodes carried the burst on under 2 cores. What it needs is a disk that syncs in a millisecond or two.
- A store node's disk needs about 1.3 times the compressed text with a laptop away, and more for each further absent version.
  Allow 100 MB besides for each 20,000 edits a second.

## Today's bottleneck

For the tail, it is the chain of waits: the laptop's sync, the wait for a commit, the commit's two syncs in a row, and four hops with
their batching. On good machines that is 24 ms at the median, so a p99 of 50 leaves little room for a slow one. One slow store disk slows
every commit, since [the brake](../../internal/store/README.md#how-it-works) keeps it from falling behind. [Three ways to shorten the commit](../commit-path.md)
gained no more than the machines' drift.

For cores, it is [the server's system calls](../cost.md): about 3.7 sends for each edit.
