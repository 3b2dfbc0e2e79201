# Half the wait: the peak on the new store

[The results of 1.0](results/release-1.0.md#the-cluster) have the figures that stand. This entry has how they were reached, and
[every run](#every-run). All machines were virtual, with 4 cores, about 3 ms apart. Their traffic passes through tunnels
that use about one of those cores, and carry about 55,000 packets a second each way. Their processors differ by half.

## The problem

At 80,000 edits/s, p99 was 62 to 205 ms against a gate of 50 ([peak.md](peak.md)). The load needed three times the
cluster's cores, and most of the tail that it reported was its own. Four relays collapsed, with 230,000 reconnections.

## What came before these runs

Their own measurements were not kept, apart from the last.

- **Light laptops** (7983c17), so that the load can be believed, and runs that say when they are invalid.
- **One connection between two nodes** (2ce56e1), and a round's keystrokes leave when the round ends (9ff0437).
- **A laptop's writes are kept 8 ms apart,** and further while packets queue or are lost (15d3281, d854026).
- **The owner leads its own Raft group** (822a198). The "old store" below is that commit's parent, 1bb8ce4. It has all of
  the above, so the comparison is of the stores alone.
- **Commits and polls linger longer while they are small** (e5b2fbc, c2c158b). A linger of 4 ms was about 4 ms better than 8.

## What the wait depended on

| step | run | p50 / p99 / p99.9, ms | what it showed |
| --- | --- | --- | --- |
| 8 relays, 8 machines of laptops | a2 | 42 / 211 / 352 | invalid: the load needs 16 machines |
| 15 of them | b2 | 29 / 71 / 110 | hosts stole up to half a core from three relays |
| other relays | c1 | 30 / 150 / 266 | now a store node lost 0.8 of a core |
| the least robbed machines as nodes | d1 | 23 / 60 / 97 | |
| fewer compactions | d2 | 25 / 58 / 90 | 2,286 bytes to disk for each edit became 1,664 |
| linger 2 ms, writes 4 ms apart | d4 | 24 / 60 / 86 | invalid, and no gain |
| 3 partitions in place of 12 | d3 | 23 / 57 / 82 | invalid; 11% fewer cores |
| linger 6 ms | e1 | 23 / 52 / 74 | kept |
| **12 relays** | f1 | **18 / 43 / 72** | each of 8 had been near its tunnel's limit |
| timer slack of 250 µs | f2 | 18 / 44 / 75 | invalid; 9% fewer cores, so the systemd units set it |

Each is one run of 25 to 40 s, and differences under 10 ms are within the machines' drift. **The choice of machines and the
number of relays mattered more than any change to the code.** We chose machines by their stolen time in earlier runs, and
gave up eleven. It moves about, so later runs met it again. A store node that loses half a core adds 20 ms or more to p99,
since it owns a third of the manuscripts.

- **Linger.** A commit took 3 to 5 ms here. With a linger of 4, partitions were often late, left their common beat and
  stopped sharing syncs and packets. We did not build a beat that follows the commit's time.
- **Compactions.** Each flush has keys of every group, so Pebble rewrote the whole level below every few seconds. Sixteen
  flushes now gather first. The new store still writes two to three times the old one's bytes.
- **Ticks.** After 100,000 manuscripts had been written, each tick visited them all under the partition's lock: 12% of the
  stores' time. Those that nobody has open are now visited eight times in a round. All visits were then 6%.
- **The stage met the limits.** It writes a book in seconds, and was slowed to minutes. It now runs as an operator, and
  then gives each laptop a writer's token.

One delivery in a hundred is of an edit made offline, timed from the return. Those take 40 ms at the median, for a dial, an
ask and a push, and so they sit at p99: `seen` is about 8 ms above `seen_live`. Answering an ask without waiting for a
commit might close that gap, and was not tried.

Twice some laptops waited about a second (d5, g1). In g1 no commit took over 256 ms and nobody was elected, so we suspect the
network, but did not find the cause.

## Four relays

Nothing was lost and few laptops reconnected, but p99 was 0.9 to 1.7 s. We guessed that the longest interval between writes,
250 ms, was too short. With 400 it was 786 ms (e3). Each second's p99 showed the real cause, a saw with a tooth every four seconds: the
interval shrank until the tunnel overflowed again, and each overflow cost some laptops a second in TCP's timeouts.

Shrinking slowly would have prolonged every burst. A ceiling on the rate of writes would have punished a relay whose host had
merely paused it. So the *second* overflow in a row sets a floor, which lasts while there is as much to send (`overload` in
`internal/server/congestion.go`). In i5, each second's p99 was about 210 ms after the first ten, with two relapses.

## Cost

The aim was 1.5 times the old store's edits for each core, and **they are level**. Owners moved from the servers to the
stores, and the sum stayed. Over half of a relay's time is `sendto`, at 8 µs each. Quicker commits make smaller batches, so
an edit now causes 5.4 writes where it caused 4.4. About 3.4 of those are one for each laptop in an ordinary manuscript, and only a
longer wait could join them. On the stores, ordering and delivering edits is a fifth, cuts and files a seventh, and system calls a fifth.

A tenth of the load took 3.1 cores on 8 relays (b4), and 1.8 to 2.1 on two. Most of that is waking threads for each commit and poll.

On one quiet machine of 32 cores, at d392907, a tenth of the load took 2.0 cores. An idle cluster took 0.19, measured from 5 s after a
little load. A store node that had never had any took about 0.012 in a profile, so much of that may be the files still being written.

There `make bench-peer PEER='--budget 100 --from-peer 2000 --from-stet 6000'` gave 3.3 times the peer, once. Stet, with its defaults, passed 6,000
for each core (p99 46 ms) and missed 12,000 (336 ms), and nothing between was tried. The peer passed 1,834 and missed 2,000 by 5 ms. It has
passed 2,400 to 3,100 [before](results/one-machine.md#against-yjs-on-hocuspocus), and against that the ratio would be 1.9 to 2.5.

## Not done

Scaling was [measured later](scaling.md).

**The larger cluster was never run,** so scaling and the highest rate are not known. Its machines were ready, but the work was
interrupted, and they used up the budget standing idle. The smaller one, 3 stores and 4 relays, carried 32,000 edits/s within the
gate twice, and 40,000 once in two tries (k1). So 12 stores and 16 relays would have to carry 120,000.

Two of the three new runs beside the old store were invalid, by 0.4 and 0.6 ms of lag, and were not repeated. In the third
a store node lost 0.65 of a core. The same node lost 0.59 in the run with both hooks (i1), so that says little about their cost.

The stores met a limit on work 38 times in g1 and 4 times in h2, of 48 and 3 million edits. The count was still 0 after 400 s of g1,
and throughout the timed part of the later runs, whose timelines have it. So it was probably the final check's reading.

These runs used about 187 core-hours, of which 47 were that idle time.

## Every run

Each had 3 store nodes, and none lost, doubled, refused or misread an edit. [The result lines](../docs/results/cluster.jsonl) have the options.
Only a2 and g1 had 100,000 manuscripts stored. Stolen time is in percent of a machine's busy time, at the median and on the worst.
The result of c8 lacks one shard. Three runs were stopped before they had a result: one whose stage was slowed by the limits,
and two on machines that had already proved unfit.

| run | relays | saved a second | `seen` p50 / p99 / p99.9 | `seen_live` p99 | lag p99 | relays' + stores' cores | round trip | stolen |
| --- | --: | --: | --- | --: | --: | --- | --: | --- |
| a2-new | 8 | 79,903 | 42 / 211 / 352 | 207 | 26.9, invalid | 6.2 + 5.3 | 4.3 | 3, 56 |
| b2-new | 8 | 79,835 | 29 / 71 / 110 | 63 | 5.7, invalid | 6.7 + 4.6 | 3.5 | 2, 33 |
| b3-old | 8 | 79,758 | 54 / 130 / 184 | 113 | 3.5 | 8.0 + 1.8 | 3.2 | 2, 35 |
| b4-tenth | 8 | 7,969 | 23 / 37 / 71 | 35 | 1.3 | 1.8 + 1.3 | 3.5 | 2, 94 |
| c1-new | 8 | 79,763 | 30 / 150 / 266 | 145 | 4.3 | 6.7 + 4.4 | 3.4 | 1, 32 |
| c5-burst | 8 | 143,562 | 94 / 967 / 1491 | 967 | 6.4, invalid | 7.0 + 4.6 | 3.2 | 1, 26 |
| c6-return | 8 | 79,809 | 26 / 115 / 229 | 114 | 5.6, invalid | 6.8 + 4.4 | 3.0 | 1, 14 |
| c7-open | 8 | 79,740 | 28 / 63 / 92 | 60 | 4.5 | 6.6 + 4.8 | 3.1 | 1, 18 |
| c8-four | 4 | 71,255 | 168 / 1704 / 2490 | 1688 | 1.3 | 4.0 + 4.4 | 2.8 | 1, 58 |
| d1-new | 8 | 79,866 | 23 / 60 / 97 | 52 | 4.5 | 6.4 + 4.4 | 2.8 | 1, 44 |
| d2-p1 | 8 | 79,842 | 25 / 58 / 90 | 51 | 4.9 | 6.4 + 4.5 | 2.8 | 1, 22 |
| d3-three | 8 | 79,882 | 23 / 57 / 82 | 52 | 6.0, invalid | 5.8 + 3.8 | 2.8 | 0, 27 |
| d4-fast | 8 | 79,870 | 24 / 60 / 86 | 52 | 6.6, invalid | 6.1 + 4.7 | 2.8 | 2, 25 |
| d5-tenth | 2 | 7,993 | 20 / 53 / 475 | 53 | 1.2 | 0.8 + 1.3 | 2.8 | 1, 23 |
| e1-six | 8 | 79,845 | 23 / 52 / 74 | 46 | 4.6 | 6.0 + 4.5 | 2.8 | 1, 25 |
| e2-four | 4 | 76,736 | 72 / 918 / 1409 | 918 | 2.0 | 3.6 + 3.9 | 2.9 | 1, 23 |
| e3-four400 | 4 | 78,858 | 64 / 786 / 1130 | 786 | 2.2 | 3.6 + 3.5 | 2.9 | 1, 25 |
| f1-twelve | 12 | 79,871 | 18 / 43 / 72 | 38 | 4.5 | 7.2 + 3.5 | 2.8 | 1, 21 |
| f2-slack | 12 | 79,867 | 18 / 44 / 75 | 39 | 6.1, invalid | 6.4 + 3.3 | 2.7 | 1, 28 |
| g1-long | 12 | 79,984 | 18 / 45 / 91 | 37 | 4.2 | 6.5 + 3.3 | 2.7 | 1, 15 |
| h1-new | 12 | 79,868 | 19 / 49 / 166 | 40 | 3.9 | 7.0 + 3.6 | 2.7 | 1, 26 |
| h1-old | 12 | 79,823 | 36 / 71 / 123 | 63 | 4.2 | 9.3 + 1.8 | 2.8 | 1, 22 |
| h2-new | 12 | 79,917 | 22 / 55 / 79 | 47 | 5.4, invalid | 7.4 + 4.0 | 2.9 | 1, 31 |
| h2-old | 12 | 79,884 | 36 / 77 / 127 | 66 | 3.8 | 9.8 + 1.8 | 2.9 | 1, 17 |
| h3-new | 12 | 79,994 | 24 / 70 / 128 | 67 | 5.6, invalid | 7.1 + 4.0 | 2.8 | 1, 32 |
| h3-old | 12 | 79,930 | 44 / 85 / 129 | 81 | 3.6 | 9.1 + 1.8 | 2.9 | 1, 45 |
| i1-hooks | 12 | 79,910 | 26 / 80 / 121 | 69 | 6.3, invalid | 7.8 + 4.1 | 2.9 | 1, 27 |
| i2-burst | 12 | 143,526 | 53 / 250 / 365 | 246 | 32.5, invalid | 8.7 + 4.7 | 3.0 | 2, 30 |
| i3-return | 12 | 79,634 | 26 / 86 / 150 | 82 | 9.0, invalid | 7.7 + 4.5 | 3.2 | 2, 31 |
| i4-open | 12 | 79,123 | 25 / 60 / 83 | 58 | 6.9, invalid | 7.5 + 4.7 | 3.1 | 2, 25 |
| i5-four | 4 | 79,603 | 87 / 471 / 1040 | 471 | 1.4 | 3.7 + 3.6 | 3.1 | 1, 18 |
| j1-loss | 12 | 77,658 | 45 / 303 / 672 | 303 | 3.2 | 6.2 + 3.5 | 3.3 | 3, 19 |
| k1-a24 | 4 | 23,943 | 18 / 44 / 60 | 35 | 2.2 | 2.2 + 2.3 | 3.2 | 7, 40 |
| k1-a32 | 4 | 31,933 | 20 / 40 / 58 | 34 | 3.3 | 2.9 + 2.8 | 3.3 | 4, 40 |
| k1-a40 | 4 | 39,908 | 22 / 49 / 83 | 40 | 4.4 | 3.1 + 3.0 | 3.2 | 4, 35 |
| k1-b24 | 4 | 23,942 | 18 / 46 / 70 | 32 | 2.2 | 2.1 + 2.1 | 3.3 | 3, 29 |
| k1-b32 | 4 | 31,909 | 20 / 44 / 77 | 36 | 2.3 | 2.9 + 2.7 | 3.5 | 2, 39 |
| k1-b40 | 4 | 39,907 | 23 / 59 / 124 | 51 | 3.2 | 3.1 + 2.8 | 3.2 | 2, 22 |
| k2-tentha | 2 | 7,989 | 22 / 34 / 48 | 33 | 1.4 | 0.8 + 1.3 | 3.3 | 4, 42 |
| k2-tenthb | 2 | 7,989 | 22 / 37 / 49 | 35 | 1.2 | 0.7 + 1.2 | 3.2 | 1, 41 |
