# Measuring release 1.4

These are all the runs behind [the results](../docs/results.md) that no other entry has. Timed ones had 32 virtual EPYC cores that ran nothing else. None lost an edit or had a wrong one.

## A tenth of the peak

`make bench-books SCALE=0.1 SEED=21 LOAD='--duration 40s --burst-at 0 --reconnect-at 0'`. The first two commits took turns. The third, which lacks [the blob files](bytes-written.md), ran afterwards on another machine of that kind.
Writes are the device's, from `/proc/diskstats`, for the whole command. Most of its 190 to 260 s write the library, and the laptops use that disk too.

| | to a co-editor: p50, p99, most, ms | "Saved": p50, p99 | the load's lag, p99 | cores: servers, stores | µs an edit | written, MiB | the library, s |
| --- | --- | --- | --- | --- | --: | --: | --: |
| the baseline, dd555f8b | 17.2, 40, 160 | 24, 120 | 5.2, invalid | 5.68, 3.94 | 376 | 34,134 | 171 |
| | 17.2, 56, 141 | 25, 128 | 5.1, invalid | 5.64, 3.89 | 373 | 35,492 | 179 |
| | 16.4, 39, 120 | 23, 119 | 4.99 | 5.65, 3.83 | 371 | 34,491 | 174 |
| b36e64a2 | 12.5, 31, 148 | 95, 150 | 2.4 | 3.49, 3.79 | 285 | 26,544 | 119 |
| | 13.4, **248**, 621 | 96, 231 | 2.4 | 3.60, 3.83 | 290 | 26,697 | 121 |
| | 13.1, **258**, 713 | 96, 254 | 2.4 | 3.49, 3.69 | 281 | 26,341 | 118 |
| without blob files, as released | 14.2, 40, 138 | 97, 154 | 2.8 | 3.72, 3.98 | 301 | 32,128 | 117 |
| | 14.0, 40, 146 | 96, 154 | 2.8 | 3.88, 4.41 | 324 | 31,961 | 113 |
| | 13.2, 36, 147 | 95, 152 | 2.3 | 3.45, 3.75 | 282 | 32,286 | 117 |

The aims were half of the cores, half of the bytes, and a valid p99 under 50 ms in every run. b36e64a2 misses all three. Without blob files the third is met, for a fifth more bytes, so they were taken out. The release takes 0.81 of the cores and writes 0.93 of the bytes.
The load kept time during the stalls, and saving stalled too, which points to the store. Three runs against three, on different machines, suggest the cause and do not prove it. No stall was traced.

The gain in cores is all the servers': co-editors heard 0.5 million presences, and not 7.4 million. The stores take what they did.
Their disks shrink by about 2 GB during these 40 s, with blob files or without, and the baseline's do not. So they are still tidying after the library, and a longer run may be cheaper.

## The standard benchmark

`make bench`, in turn. These runs and those below still had blob files. All six runs were valid.

| | to a co-editor: p50, p99, ms | "Saved": p50, p99 | cores: servers, stores |
| --- | --- | --- | --- |
| release 1.1 | 21.8, 38.4 | 20, 33 | 2.42, 2.61 |
| | 21.0, 35.3 | 19, 32 | 2.26, 2.57 |
| | 21.5, 38.4 | 20, 34 | 2.42, 2.77 |
| 19efd571 | 23.8, 47.1 | 25, 118 | 2.29, 2.81 |
| | 23.8, 45.1 | 26, 121 | 2.27, 2.84 |
| | 24.1, 57.3 | 25, 118 | 2.30, 2.90 |

The cores are those of 1.1, where the aim is 0.8 of them, and the p99 is worse in every pair. [What stands in the way](fewer-packets.md#what-stands-in-the-way).

## The others, at 19efd571

| | |
| --- | --- |
| `bench/keystroke.py` | 3.2 / 6.6 and 3.4 / 7.1 ms, for 837 and 863 µs an edit. A third run was cut short for time. |
| `bench/failover.py` | Until saved / seen, ms: a server paused 1,047 / 2,720, and killed 464 / 397; a store node paused 868 / 789, and killed 250 / 258. No needless takeover. |
| `crowd.py 100 30000 4` | p50 / p99 in ms, of the crowd and then its neighbours. Silent: the neighbours 6 / 53. Typing: 98 / 180 and 11 / 82. A server dies: **11,584 / 17,866 and 139 / 12,633.** From 8 to 16 s later: **4,466 / 10,623 and 10,623 / 19,483.** There were 20 takeovers, and the script's bound for the neighbours is missed. Its three store nodes share one core. Not traced. |
| `bench/cut` | Dearer than [in 1.3](results/release-1.3.md#a-whole-cut): 51 against 35 ms, and 404 against 333. But this was one run, of four processes at once, and not in turn with 1.3. The first cut after a rest took 110 / 230 and 626 / 889 ms, and the last 167 / 196 and 818 / 1,296. |
| `bench/engine visitors` | 2.01, 2.56 and 4.07 times the floor for 10, 100 and 1,000. That is more than the 1.86, 2.19 and 3.58 that the results gave before, but those were stale: c815019e gives 1.98, 2.53 and 4.04. |
| `make bench-peer` | **No result.** SQLite's binding for the peer was missing, probably since we had given its build only 100 s, and no time was left for another try. The aim of three times Hocuspocus is not shown. |

The editor's run, and the small edits over 100 books, are of 7662b129.
