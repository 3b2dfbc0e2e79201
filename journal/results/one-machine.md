# On one machine

> These runs were of code from before 1.0. [The current results](../../docs/results.md) replace them.

Stores, servers and laptops share one virtual machine of 32 AMD EPYC cores and one disk. Its host has other tenants, and
"stolen" is the time that the cores waited for it over a whole run. Waits are `seen`, in ms. No `make bench` run here had
a lost, wrong, doubled or refused edit. [journal/tail.md](../tail.md) says what changed and why.

## Against the baseline

`make bench`: 20,000 edits/s for 30 s. The baseline and 21fa7d2 ran alternately, and the rows are in the order of the runs.

| commit | p50 | p99 | p99.9 | cores: servers, stores, laptops | servers' MB | cuts | stolen, s |
| --- | --: | --: | --: | --- | --: | --: | --: |
| ea38c56, the baseline | 51 | 1,409 | 1,769 | 6.0, 1.7, 11.2 | 1,492 | 499 | 16 |
| 21fa7d2 | 25 | 43 | 51 | 4.1, 1.9, 9.4 | 1,125 | 453 | 13 |
| ea38c56 | 43 | 1,180 | 1,458 | 5.8, 1.5, 10.6 | 1,510 | 518 | 1 |
| 21fa7d2 | 24 | 38 | 51 | 3.8, 1.8, 8.7 | 1,191 | 472 | 1 |
| ea38c56 | 48 | 1,294 | 1,573 | 5.7, 1.5, 10.7 | 1,521 | 515 | 3 |
| 21fa7d2 | 24 | 39 | 51 | 3.8, 1.8, 8.7 | 1,151 | 477 | 1 |

### At 87b057d

The baseline and 87b057d also ran alternately.
**The baseline's result lines were lost**, as they were piped to a script that it does not have. Its runs passed the check, and what
is left is each second's p99 in one of two shards, for seconds 27 to 30. Its six whole runs below have a p99 of 737 to 1,606.

| commit | p50 | p99 | p99.9 | p99 in seconds 27 to 30 | cores: servers, stores, laptops | servers' MB | cuts | all CPU, s | stolen, s |
| --- | --: | --: | --: | --- | --- | --: | --: | --: | --: |
| ea38c56, the baseline | | | | 186, 1,425, 107, 680 | | | | 1,287 | 3 |
| 87b057d | 24 | 39 | 48 | 39, 38, 36, 36 | 3.8, 1.7, 8.6 | 1,140 | 439 | 886 | 4 |
| ea38c56 | | | | 1,606, 1,573, 1,589, 106 | | | | 1,142 | 1 |
| 87b057d | 23 | 37 | 53 | 35, 35, 40, 35 | 3.6, 1.7, 8.4 | 1,122 | 444 | 852 | 1 |
| ea38c56 | | | | 1,573, 184, 1,671, 672 | | | | 1,165 | 1 |
| 87b057d | 24 | 39 | 48 | 39, 40, 40, 44 | 3.8, 1.8, 8.8 | 1,132 | 422 | 895 | 3 |

All three runs of 87b057d meet the gates of 50 and 150 ms. "All CPU" includes the stage and the check. Each commit runs its own
`stetlab load`, so this compares the load as well as the servers.

### At 4d9706a

The baseline and 4d9706a also ran alternately.

| commit | p50 | p99 | p99.9 | cores: servers, stores, laptops | servers' MB | cuts | stolen, s |
| --- | --: | --: | --: | --- | --: | --: | --: |
| ea38c56, the baseline | 46 | 1,245 | 1,638 | 5.6, 1.5, 11.0 | 1,474 | 479 | 5 |
| 4d9706a | 25 | 46 | 78 | 4.4, 2.4, 9.6 | 1,146 | 399 | 31 |
| ea38c56 | 39 | 1,442 | 1,884 | 5.8, 1.5, 10.6 | 1,516 | 510 | 5 |
| 4d9706a | 24 | 42 | 56 | 4.4, 2.5, 9.4 | 1,143 | 441 | 3 |
| ea38c56 | 49 | 1,130 | 1,507 | 5.8, 1.5, 10.7 | 1,509 | 538 | 11 |
| 4d9706a | 25 | 44 | 86 | 4.5, 2.5, 9.6 | 1,140 | 471 | 4 |

### Earlier runs

ea38c56 and 483f6a1 ran alternately. **62befb5 did not**: its three runs came a few minutes later, on a fresh machine of the same kind.

| commit | p50 | p99 | p99.9 | cores: servers, stores, laptops | servers' MB | cuts | stolen, s |
| --- | --: | --: | --: | --- | --: | --: | --: |
| ea38c56, the baseline | 59 | 737 | 942 | 5.6, 1.5, 10.4 | 1,531 | 482 | 110 |
| | 42 | 1,311 | 1,589 | 5.6, 1.5, 10.4 | 1,497 | 500 | 10 |
| | 48 | 1,606 | 1,982 | 5.7, 1.5, 10.9 | 1,499 | 518 | 3 |
| 483f6a1, before the work on the tail | 43 | 705 | 1,024 | 3.9, 1.6, 10.8 | 1,130 | 532 | 25 |
| | 27 | 344 | 446 | 3.8, 1.7, 10.6 | 1,165 | 505 | 1 |
| | 85 | 549 | 942 | 3.9, 1.5, 9.8 | 1,142 | 497 | 255 |
| 62befb5 | 23 | **55** | **258** | 4.1, 2.4, 9.5 | 1,135 | 289 | 2 |
| | 22 | 45 | 143 | 4.2, 2.5, 9.3 | 1,130 | 472 | 1 |
| | 22 | 42 | 72 | 4.2, 2.4, 9.3 | 1,130 | 407 | 1 |

Two runs of three meet the gates of 50 and 150 ms. Outside the ten busiest manuscripts p99 was 36 to 40 ms, and on them 45 to 58.
Most of the gain is in how the load's laptops share the one disk, not in the servers. Fewer cuts fall within the run, probably
because warming the heap delays the start, and some that the stage left due are taken by then.

## The highest rate within 50 ms

28889c4 and 87b057d ran alternately, on seeds 71, 72 and 73, which is the order in each cell. There are 3 laptops and 1 manuscript for
every 8 edits/s, and no manuscripts but the open ones. No run that finished had a lost, wrong, doubled or refused edit.

    bench/cluster.sh --rate 30000 --laptops 11250 --docs 3750 --laptops-per-disk 1000 --duration 15s --seed 71

| edits/s | commit | p50 | p99 | p99.9 | servers' cores | stores' cores | laptops' cores |
| --: | --- | --- | --- | --- | --- | --- | --- |
| 30,000 | 87b057d | 19, 20, 18 | 40, 44, 32 | 70, 71, 50 | 4.9, 5.3, 4.7 | 1.8, 2.0, 1.7 | 12.9, 13.7, 12.0 |
| | 28889c4 | 21, 19, 18 | 42, 39, 38 | 71, 54, 66 | 5.2, 5.1, 5.2 | 2.2, 2.4, 2.4 | 13.1, 12.9, 12.9 |
| 40,000 | 87b057d | 24, 27, 23 | 47, **57**, 49 | 57, 71, 57 | 5.7, 5.7, 5.6 | 1.8, 1.9, 1.7 | 16.0, 16.8, 15.7 |
| | 28889c4 | 28, 23, 22 | **68**, **51**, 48 | 121, 80, 68 | 5.4, 5.5, 5.5 | 2.2, 2.2, 2.2 | 16.2, 16.0, 15.8 |
| 50,000 | 87b057d | 85, 58, 45 | **291, 389, 270** | 426, 573, 418 | 4.7, 5.3, 5.1 | 1.5, 1.7, 1.5 | 18.5, 18.7, 18.5 |
| | 28889c4 | -, 49, 35 | -, **299, 89** | -, 471, 158 | -, 5.2, 5.3 | -, 1.8, 1.9 | -, 18.4, 18.3 |

So it is **30,000** for both commits, in runs of only 15 s. At 40,000, 87b057d passed twice in three. At 50,000 it is no better than
28889c4, and may be worse. The dash is a run that the time limit for its round cut off. Over each round, with the events below,
42, 5 and 14 s were stolen from 87b057d, and 156, 10 and 3 from 28889c4.

Earlier, at 62befb5, in one run each of 30 s, p50, p99 and p99.9 were 15, 35 and 143 at 25,000, and 16, **57** and **303** at 30,000:
`make bench RATE=25000 LAPTOPS=9375 DOCS=3125 LOAD='--stored 3125 --laptops-per-disk 1000'`.

## Opening and coming back

In the same rounds, at `--rate 20000 --laptops 7500 --docs 2500 --laptops-per-disk 1000 --event-at 2s --timeline t.jsonl`, with
`--duration 5s --openers 100 --open-rate 0` or `--duration 13s --returners 750`. 28889c4 has no `seen_stayed`.

| ms | limit | 87b057d | 28889c4 |
| --- | --: | --- | --- |
| 100 open: the median | | 158, 197, 178 | 598, 336, 303 |
| the last of them | 300 | 198, 247, 211 | **756, 437, 393** |
| `seen_live` p99, worst second | | 39, 43, 42 | 389, 162, 199 |
| `seen_others` p99, worst second | 50 | **53, 56, 63** | **438, 205, 242** |
| 750 return: all caught up | 20,000 | 2,393, 2,359, 2,274 | 1,573, 644, 705 |
| `seen_stayed` p99, worst second | 250 | 54, 75, 46 | |
| `seen_live` p99, worst second | 250 | 152, 137, 117 | **999, 283, 336** |
| `seen_others` p99, worst second | | 369, 348, 365 | 1,065, 307, 369 |

87b057d meets the limits for opening and for coming back, at a quarter of the standard load. The opens push the other manuscripts
just past 50 ms in their worst second. `seen_others` counts the returners' own wait to read: see [the journal](../bulk-work.md).

## Against Yjs on Hocuspocus

Each system's servers have the same 2 cores; [the method](../../bench/hocuspocus/README.md). Rates are edits/s for each core.

### At 809c733

`make bench-peer PEER='--budget 130 --from-peer 2000 --from-stet 6000 --seed 3'`, three times. Before each, Stet was swept alone with
its default 16 partitions (`--stet-flags= --from-stet 5000 --budget 100`). Each cell is the rate passed (its p99), and the rate missed.

| run | the peer | Stet, one partition | ratio | Stet, 16 partitions | ratio | stolen, s |
| --- | --- | --- | --: | --- | --: | --: |
| 1 | 2,378 (48), 2,483 | 5,502 (33), 6,000 | 2.31 | 5,000 (37), 7,071 | 2.10 | 11 |
| 2 | 2,483 (14), 2,593 | 5,502 (25), 6,000 | 2.22 | 5,000 (47), 7,071 | 2.01 | 1 |
| 3 | 3,084 (29), 3,220 | 8,485 (45), 9,253 | 2.75 | 5,946 (43), 7,071 | 1.93 | 1 |

**The target of 5 is missed.** A sweep never goes above its first miss, which costs both systems. With one partition, 6,000 had a p99 of 55, 69 and
24 ms on 1.4, 1.1 and 1.1 cores, so the first two were stalls and not a lack of CPU; 12,000 filled the cores. With 16, Stet used 1.6 to 1.7 cores
at 5,000. Here 1,000 of the load's laptops share a database, and in the runs below 100 did, whose paced commits counted against Stet. So part of the
gain is the load's. [journal/cost.md](../cost.md) says where the time goes.

### Earlier, with one partition

`make bench-peer PEER='--budget 80 --from-peer 2000 --seed 2'` at 1317778, where Stet's server runs with `--partitions 1`.
There were only two runs, and their sweeps were short, so each limit is known only to lie between the pass and the miss.

| run | the peer passed (p99), missed | Stet passed (p99), missed | ratio | stolen, s |
| --- | --- | --- | --: | --: |
| 1 | 1,414 (7), 1,682 | 4,000 (32), 8,000 | 2.83 | 65 |
| 2 | 2,828 (11), 3,363 | 5,657 (39), 8,000 | 2.00 | 1 |

**The target of 5 is missed.** Run 2 is the one to trust: in run 1 the host was busy, and the peer got half as far. At 4,000 Stet
used 1.1 to 1.3 cores, and at 8,000 its p99 was 158 ms in both runs. Where each passed, the peer's p50 was 2 ms and Stet's 18.

### Earlier, with the default partitions

`make bench-peer` at 62befb5; `PEER=--stet-flags=` sizes Stet that way now.

| run | the peer passed (p99), missed | Stet passed (p99), missed | ratio | stolen, s |
| --- | --- | --- | --: | --: |
| 1 | 2,181 (42), 2,378 | 1,090 (25), 1,189 | 0.50 | 125 |
| 2 | 1,915 (50), 2,000 | 3,084 (38), 3,363 | 1.61 | 5 |
| 3 | 2,828 (29), 3,084 | 3,363 (45), 3,668 | 1.19 | 6 |

**The target of 5 is missed.** In runs 2 and 3 Stet's server and three stores used 1.7 cores at every rate from 2,000 to 4,000,
where p99 was 59 and 51 ms: more load makes the batches larger and the waits longer. The peer's p50 is 2 ms, and Stet's 17 to 19.
Above 2,500 a core the load paces its laptops' commits, here at up to 6 ms in place of 4, and that counts against Stet.
