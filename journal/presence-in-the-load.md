# Presence in the load, and the baseline

**The load flattered the cluster.** The editor announces its cursor with every key, and no laptop of the load ever did.

**The baseline for speed is dd555f8b6ff1fffbfa45d45cc980adb3cedaacd0.** It adds presence to `make bench-books` and `make bench-peer`.
Its product is that of its parent, 15405389, and `make bench` is unchanged.

## What the editor sends

[The load](../bench/load.md#presence) follows `web/internal/engine/presence.go`. Reading that showed three things which a first trial, with a fixed cursor after each edit, had missed:

- A cursor is about 200 bytes of JSON, and not 70: two anchors, with their fields' names and a replica's id in decimal.
- It is a write of its own, since it leaves at once and the edit waits for the disk. Light laptops have no disk, so theirs follows the edit instead.
- A laptop that falls behind forgets its co-editors, and then answers each as a newcomer. So when a crowd reconnects, every laptop announces itself once for each other.

The load starts presence once the stage is set, and then spreads the repeats over their 20 s. Otherwise all laptops would repeat in the same second.

**The peer sends far less, and that is fair.** We expected Yjs to announce with every key too. But y-prosemirror 1.3.7 ties a cursor to the character after it, and sends awareness only
when that changes, which typing on does not do. On the same script it announces 14 cursors for 100 edits, where Stet announces 100. Each side does what its own editor does.

## What presence costs

The two commits in turn, on 32 virtual EPYC cores that ran nothing else. **The host was busy:** the last column is how long the cores waited for it, over a run of both commands.
Nothing was lost, wrong or doubled in any run.

`make bench-books SCALE=0.1`, 27,000 edits a second for 90 s:

| | seed | cores: servers + stores | writes for each edit | written, MB | calm p50 / p99, ms | lag at p99, ms | valid | all back, s | the host, s |
| --- | --: | --- | --: | --: | --- | --: | --- | --: | --: |
| without | 11 | 4.21 + 3.99 | 3.39 | 4,603 | 25 / 128 | 9.0 | no | 11.3 | 870 |
| without | 12 | 4.20 + 3.44 | 4.03 | 4,797 | 13 / 27 | 2.9 | yes | 8.8 | 6 |
| without | 13 | 4.08 + 3.45 | 3.26 | 4,559 | 46 / 233 | 13.4 | no | 10.6 | 2,190 |
| **baseline** | 11 | 5.51 + 3.74 | 5.42 | 4,650 | 32 / 180 | 9.1 | no | 14.3 | 948 |
| **baseline** | 12 | 4.39 + 2.28 | 0.95 | 2,209 | 12,976 / 51,380 | 7,995 | no | 34.1 | 3,971 |
| **baseline** | 13 | 5.88 + 3.85 | 6.04 | 5,132 | 18 / 48 | 5.4 | no | 14.9 | 81 |

"All back" is the p99 of the reconnection. The baseline with seed 12 was starved and collapsed, with 65 takeovers, so its cores and bytes mean nothing.

Of the two runs on a quiet host, the one with presence took **27% more cores** (9.73 against 7.64, and 40% more on the servers) and half as many writes again. Its median was 18 ms against 13.
Those had different seeds; the pair with seed 11 differs by 13%. For each edit, laptops made 0.8 announcements and heard 11 to 15.
**No run of the baseline was valid,** the best by 0.4 ms, so its waits are partly the load's own. Presence also took the load from 11.8 cores to 14.7.

`make bench`, which is the same code and load in both, and so shows the noise:

| | cores | p50 / p99, ms | bytes written for each edit | valid |
| --- | --- | --- | --- | --- |
| parent | 5.45, 5.47, 6.23 | 21 / 37, 22 / 41, 27 / 58 | 2,716, 2,317, 2,495 | all |
| **baseline** | 6.25, 4.59, 5.39 | 24 / 45, 78 / 291, 21 / 38 | 2,990, 1,212, 2,181 | not the second, which was starved |

`make bench-peer` was only tried with presence, on a crowded machine. It has no figure yet.

## The light laptops' memory

When no server answered, a load took all of its machine's memory. The guess was a growing outbox, and bounding that would have hidden waits. It was not that.
A laptop that has never been answered holds cut `NoCut`, which is 2³² - 1, and `light.Book` kept a slice with an integer for each window up to that: 32 GB.
It is now a map, and a laptop takes no more steps once its run has failed. Edits still queue without a bound during an outage, and their waits count in full.
