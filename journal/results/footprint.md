# Bytes on disk, with a laptop away

> These runs were of code from before 1.0. [The current results](../../docs/results.md#size) replace them.

Eight full-size manuscripts (seeds 1 to 8; 2.5 million edits and 9 million characters typed into each) went through 3 stores
and 4 servers under each policy. One laptop left each when it reached full length, made 2,000 steps offline, and came back at
the end. The sizes are those of all the files of one store node, fixed overhead included (9 kB when empty), over the floor: the
text and its visible formatting alone under zstd, 248 kB at the end. Run `bench/footprint.sh`; this was at about a16b1bc.

![Stored bytes over time, under the three policies](footprint.svg)

| million characters typed | 1.8 | 2.7 | 4.5 | 6.8 | 9.1 | back, and quiet |
| --- | --: | --: | --: | --: | --: | --: |
| **one store copy, `pinned`** | 0.96 | 1.18 | 1.31 | 1.29 | 1.27 | **0.70** |
| `settled` | 1.04 | 2.64 | 6.00 | 10.55 | 14.64 | 0.70 |
| `off` | 3.85 | 5.67 | 9.26 | 13.71 | 18.53 | 17.30 |
| a laptop that stays online, `pinned` | 5.1 | 1.9 | 2.7 | 2.7 | 4.5 | 1.0 |
| `settled` | 6.0 | 4.5 | 9.8 | 18.0 | 35.3 | 1.0 |
| `off` | 10.9 | 8.4 | 19.3 | 21.4 | 32.7 | 21.0 |
| the laptop that is away, `pinned` | 1.1 | 1.6 | 1.8 | 1.9 | 2.0 | 1.0 |

The targets were 2 while it is away, and 1.25 afterwards. Under every policy all 20,043,164 edits were logged, and all 56
readings matched the never-compacted replay, with no salvage. It can go below 1 because stored snapshots compress better than zstd.

## What to bear in mind

- **The table is taken at rest.** Months of writing take minutes here, about 10,000 edits a second into each manuscript. While
  that goes on the stores also hold the last seconds of the partitions' logs, and what they have yet to sweep. In the second half
  under `pinned`, the samples of every second had a median of 2.6 × floor and a peak of 6.2 (the faint lines). So the writers
  pause for 17 s twenty times, which lets that go, but is too short for a quiet manuscript to be cut. The window's log is counted.
- The cluster's clocks were scaled down to match: `--sweep 2s --settle 30s --erase-within 80s`. With the defaults the same
  leftovers stay for a minute or two.
- A laptop rewrites its copy some time after a cut, and gives the space back 20 s later, so its figures jump about. Since this run
  it waits longer with a large manuscript (up to 3 minutes, or until its log has grown fourfold). That has not been measured again.
