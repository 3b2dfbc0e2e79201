# Returns, opens and a bad neighbour

At the peak three events missed their limits: 3,000 returning laptops gave the others a p99 of 600 to 800 ms, 100 opens at once took
861 ms, and huge pastes left one second at 57 ms. Unless it says otherwise, each figure here is from 8 cores that held the stores,
two servers and the laptops, on a machine with a load average of 60 to 130. No run lost or misread an edit.

## Laptops that return together

    CLUSTER='--servers 2 -- --partitions 2' bench/cluster.sh --laptops 3000 --docs 1000 --rate 8000 --laptops-per-disk 1000 \
        --full 0.013 --duration 11s --event-at 2s --returners 375 --timeline t.jsonl && bench/seconds.py t.jsonl

That is an eighth of the real event, with as many returners for each partition. I expected to find keystrokes behind large commits.
But `local` was nearly as high as `seen`, so most of the wait was in the load's process, for cores and databases. Catching up alone,
before any push, takes it about 3 ms for each returner. No one function stood out, and the promise allows 20 s, so the work is spread.

| one run each; p99 in the worst second, ms | `seen_stayed` | `seen_live` | all caught up |
| --- | --: | --: | --: |
| all at once (8e16ac9) | 422 | 426 | 0.9 s |
| the ask waits for a turn, within 8 s (5b93f2a) | 85 | **5,112** | 8.2 s |
| the answer comes at once, and the push waits (86e7f8c) | 164 | 164 | 7.7 s |
| **the ask waits up to 0.6 s, and the push up to 8** (8f07978) | 81 | 96 | 7.5 s |

The second row surprised me. `seen_live` counts a returner as a co-editor from when it is online, and there it saw nothing for seconds.
That is bad for its user too, so reading is only spread a little. `seen_stayed` was added to tell the two groups apart.

At 809c733, alternately with `minBacklog` out of reach, on seeds 11 to 13:

| worst second's p99, ms | `seen_stayed` | `seen_live` | `seen_others` | all caught up, s |
| --- | --- | --- | --- | --- |
| without turns | 467, 1,196, 647 | 471, 1,196, 647 | 512, 1,425, 680 | 1.0, 1.8, 1.2 |
| with | 77, 82, 51 | 87, 87, 158 | **414, 524, 512** | 7.8, 7.7, 7.8 |

`seen_others` stays high: without the crowd's samples, the returners' own wait to read is more than 1% of it. A lone backlog of 100,000
edits never waits, and merged in 0.36 to 0.46 s.

The pace follows the length of the line and not the commits' times, since an owner cannot see how busy the co-editors are. So an idle
cluster also takes 8 s over so many. A laptop with fewer than 256 edits never waits, which keeps failovers out of it, but also a reader
that is far behind. The count is the laptop's word, and one that lies only gets what all got before.

## A crowd of new laptops

Of the 50 ms that an open cost the laptop, 42 went on undoing the snapshot's [block sorting](engine-encoding.md). Now, when four or more
new laptops wait for a long manuscript, the owner loads it once, replays the log, and sends them all a zstd snapshot of the present.
That took it 61 to 65 ms, and the download grew from 189 to 249 kB. Each laptop then needs about 10 ms, spread thinly over the loader.
Its database was never in the way: the text shows before the write.

    CLUSTER='--servers 2' bench/cluster.sh --laptops 3000 --docs 1000 --rate 8000 --laptops-per-disk 1000 \
        --duration 4s --event-at 2s --openers 100 --open-rate 0

| at 809c733, seeds 11 to 13, ms | median open | the last of 100 | `seen_stayed` p99, worst second |
| --- | --- | --- | --- |
| with `shortcutCrowd` out of reach | 1,065, 836, 942 | 1,248, 1,059, 1,155 | 680, 745, 680 |
| as shipped | 401, 215, 266 | **719, 325, 370** | 227, 130, 126 |

**That still misses 300 ms here**, and a lone open is unchanged. Keeping a quick snapshot from each cut would save both another 42 ms,
for memory and a larger download. I did not build it.

## The bad neighbour: not fixed

`bench/neighbour.sh --laptops 3750 --docs 1250 --rate 10000 --laptops-per-disk 1000 --full 0.002 --open-rate 0`, at 5372faa, on 32 idle
cores, alternately. A calm second's p99 is about 24 ms.

| `commitBudget` and `chunkBytes` | worst second of `seen_others`, ms | the paste is saved in, ms |
| --- | --- | --- |
| 256 kB, as shipped | (the stage ran late), 39, **59** | 1,096, 467, 454 |
| 64 kB | 36, **84**, **55** | 562, 633, 558 |

Smaller commits did not help, so they were not kept. The bad seconds are mostly those of a paste. With timers put in, the partition's
lock was then held for 5 to 25 ms a few times. In about half of those cases the time, up to 9 ms, went on `Owner.rows` growing by
megabytes; keeping the tail in pieces would end that. The rest is not explained.
