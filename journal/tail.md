# The tail on one machine

**The problem.** `make bench` had a p99 of 350 to 860 ms, against a gate of 50. I guessed at the collector and at first touches of
memory: `GODEBUG=gctrace=1` showed a load process growing from 1.5 to 6 GB in 20 s. That guess was wrong, or small. The cause was the disk.

All runs are `make bench LOAD='--stored 2500 --timeline FILE'` on 32 otherwise idle cores, one run each, read with
`bench/seconds.py`. The steps were squashed into 62befb5. I took CPU profiles, but no execution trace.

| step | `seen` p50 / p99 / p99.9, ms | p99 of `local`; of `seen_others` | worst second of `lag` |
| --- | --- | --- | --: |
| 85fbb69, on a somewhat noisy host | 65 / 860 / 1,245 | 100; 170 | 92 |
| a warm heap on huge pages, and lazy writes spread out | 30 / 418 / 606 | 63; 114 | 59 |
| that, with `GOMAXPROCS=12` | 26 / 418 / 590 | 43; 109 | 128 |
| that, with 1,000 laptops to a database instead | 16 / 42 / 170 | 10; 37 | 88 |
| 100 again; long cuts take turns; commits 8 ms apart | 20 / 80 / 229 | 13; 53 | 11 |
| 12 ms | 22 / 49 / 219 | 15; 44 | 9 |
| 16 ms | 24 / 45 / 229 | 19; 38 | 4 |
| 16 ms, without huge pages | 23 / 47 / 150 | 18; 38 | 5 |
| 20 ms | 24 / 48 / 116 | 22; 39 | 5 |

The fourth row gave it away. By my estimate 75 databases at up to 250 commits a second offered one disk some 14,000 syncs a second,
and the stores waited in the same queue. No real laptop shares a disk with thousands, or with the stores.

## What stayed

- **The load paces its databases** to about 5,000 commits a second in all. The workload and the syncs before each send are as they
  were, and the wait for a commit is counted: it doubles the median of `local`, to 9 ms. Bytes to disk for each edit fell from 5 kB
  to 3. The stores, no longer starved, commit more often, and use 2.4 cores where they used 1.6.
- **Long cuts take turns** on three quarters of a process's cores. A crowd's 300 cuts used to hold up every other laptop's
  keystrokes: see the last column. The crowd itself still waits.
- **Lazy writes are spread** over 5 to 10 s by the laptop's id, as a crowd's watchers all wrote in the same instant, and
  **the heap is warmed** before the start. I did not measure these apart, and together they showed no clear gain: the same
  code without them gave 344 ms on a quiet host.

Huge pages saved 2% of the load's CPU, which is within the noise, so they went. Fewer threads did nothing for the tail.

## What is left

One burst of 150 to 400 ms in each run, on the crowded manuscript alone, which has 65% of the samples. It fits that manuscript's
cut, and decides whether p99 is 42 or 55. In a profile, 46% of a cut is its digest and the rest the copy, and the indexes that the
next edits rebuild add a quarter. The digest could be taken off the path of edits, at the price of a second copy of the state. I did
not build that, and a snapshot is also still taken under the laptop's lock. [The results](results/one-machine.md).
Later, [cuts moved to the background](cuts-without-a-pause.md).

## Fewer, larger commits on two cores

Beside Hocuspocus, Stet used 1.7 of its 2 cores at every rate, which looked like a fixed cost for each partition's commits. I tried
five sizings with `compare.mjs --stet-flags`, Stet alone, one run each, on a busy machine (load average 5 to 53).

| the server's flags | p99 in ms; cores used, at 4,000 edits/s a core | at 8,000 |
| --- | --- | --- |
| none | 39; 1.55 | 92; 1.70 |
| `--partitions 2 --linger 12ms` | 52; 1.11 | not tried |
| `--partitions 1 --linger 12ms` | 63; 0.94 | not tried |
| `--partitions 2`, and the default 8 ms | 29; 1.13 | 100; 1.45 |
| `--partitions 1` | 23; 0.88 | 65; 1.49 |

The first guess, 2 partitions and 12 ms, missed the gate, though the machine's noise may be why. Fewer partitions saved CPU and the longer
wait saved none, so 1317778 runs the comparison with one partition. On another seed that gave 2.0 and 2.8 times the peer, where the
defaults had given 0.5 to 1.6 on another machine of the same kind. It is still short of 5. The server's own default is unchanged.
