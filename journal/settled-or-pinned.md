# `settled` or `pinned`

## The problem

Classic compaction waits for everyone: it keeps all that happened since the oldest cut that any laptop holds. One laptop
in a drawer then stops it. `pinned` keeps only what the cuts actually held can tell. In the engine they are the same code.
`settled` just passes every cut from the oldest held one on as a pin, and `off` passes them all.

## One laptop away

The full-size manuscript, with a laptop that leaves at cut 35 and edits offline to the end. Stored snapshots in kB, from
`go run ./bench/engine -marks history size` at fd5cd58; the floor is 242. Seed 2 is within 4% at every point shown.

| after cut | 40 | 80 | 120 | 160 | 200 | back and confirmed |
| --- | --: | --: | --: | --: | --: | --: |
| nobody away | 176 | 183 | 184 | 187 | 186 | 168 |
| one away, `settled` | 236 | 1,060 | 1,976 | 2,899 | 3,822 | 170 |
| one away, `pinned` | 207 | 277 | 284 | 287 | 285 | 170 |

`settled` ends with 7.4 million tombstones and grows by 23 kB a cut. `pinned` stops at about 680,000, which is the text
that the laptop saw and the last window's deletions, and 2,300 roots. Both read as the replay does. So `pinned` is the
default. `settled` has one merit: it needs no roots, so it is a check on them.

## Many laptops, each away since a different cut

This is the known limit. The same history with 1,250 cuts, and laptops leaving at even intervals over the last 1,000
(`go run ./bench/engine -marks history pins`, fd5cd58, a busy machine). `settled` costs the same for one laptop as for 1,000.

| laptops | stored, kB | tombstones | roots | a cut | an open | the first edit back, for each |
| --- | --: | --: | --: | --: | --: | --: |
| 0 | 169 | 0 | 0 | 3 ms | 6 ms | |
| 1 | 261 | 606,280 | 2,461 | 11 ms | 12 ms | under 1 ms |
| 10 | 811 | 3,893,574 | 4,024 | 87 ms | 51 ms | 3 ms |
| 100 | 1,850 | 6,160,736 | 1,061 | 258 ms | 160 ms | 6 ms |
| 1,000 | 4,015 | 7,201,106 | 0 | 524 ms | 282 ms | 10 ms |
| `settled` | 4,016 | 7,201,131 | 0 | 959 ms | 509 ms | 14 ms |

The last two rows do the same work; the gap in their times is the machine's noise. With a pin on every cut the two policies
are one. With fewer, `pinned` keeps a subset of the records that `settled` does, roots included, and coarser histories.

Time follows the size of the state and not the number of pins. A cut is one pass, with a binary search of the pins for each
run. A returning laptop costs one pass to build its numbering, and its further edits are O(log n). If all 1,000 return in one
window that is 1,000 passes, 10 s in all.

## What remains

Each absent version costs what it takes to say where its dead text lay and how each gap in it was formatted: 90 kB for the
first, about 60 for each of the next nine, and less as they overlap more. We found no rule that drops more of it and stays
exact. Better compression took 27% off the one-laptop case but only 14% off the last, where every stamp is kept.
Beyond that, an operator can retire a laptop that will not be back.
