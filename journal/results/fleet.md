# A fleet of 250 machines

> These runs were of code from before 1.0. [The current results](../../docs/results.md) replace them.

**In ten minutes at 80,000 edits a second, through 24 faults, nothing was lost, wrong, doubled or refused.** The aim was 1,000 machines.
Requests for 1,000 and for 500 [were refused](../fleet.md#1000-machines-refused), so this is 250, with the same servers, laptops and load.
It is one run of [`stetlab fleet`](../../bench/fleet.md), at f36fb73, and the only one made at this size. [fleet.json](fleet.json) is its result line.

| | |
| --- | --- |
| machines | 3 stores of 8 cores, 20 owners of 4, 5 of 8 for the crowds, and 222 of 1: 366 cores |
| editing servers | 1,200, of which 1,180 only relay |
| laptops, each with its own database | 30,000, and 10,000 more that were away throughout. 5% of the writers were offline at any time, for up to a minute |
| manuscripts | 10,000 open, and 100,000 in all; each was checked against its never-compacted replay |
| edits | 47.9 million, 79,812 saved a second |
| cuts | 277,563, including one for each stored manuscript |
| edits merged after a newer cut than their own | 5,106,524, of which 2 million came from the laptops that were away throughout |
| faults | 10 pauses of 15 to 47 s, 6 partitions of about 27 s, and 8 power losses; on up to 14 machines at once, and on stores and owners |

Three edits died with their machine's power before they were acknowledged. The machines were virtual and 2 ms apart. Their speeds vary by up to 2 times,
and their traffic passes through tunnels that use their cores. Most laptops reach their relay over loopback.

![Waits, stored bytes, roots, cores and memory](fleet/fleet.svg)

## Waits

**The gate of 50 ms was missed:** without faults, p99 to a co-editor was 74 ms. The laptops' own disks took 45 of that at p99, as 135 laptops
and 5 relays shared each small machine's one core. Only 90 s of the run had no fault in force.

| wait, ms | when | p50 | p99 | p99.9 | longest | samples |
| --- | --- | --: | --: | --: | --: | --: |
| `local` | without faults | 1.8 | 45.1 | 180 | 1545 | 7202188 |
| `saved` | without faults | 24.6 | 147.5 | 590 | 3845 | 7224503 |
| `seen_live` | without faults | 24.6 | 73.7 | 246 | 39245 | 53721001 |
| `lag` | without faults | 0.5 | 22.5 | 82 | 709 | 7202350 |
| `local` | with faults | 1.8 | 18874.4 | 41943 | 48009 | 40708129 |
| `saved` | with faults | 24.6 | 23068.7 | 41943 | 48066 | 40677796 |
| `seen_live` | with faults | 22.5 | 1310.7 | 37749 | 48187 | 295035911 |
| `lag` | with faults | 0.5 | 18874.4 | 41943 | 47531 | 40708028 |
| `local` | with faults, on machines not hit | 1.8 | 41.0 | 147 | 1410 | 38653596 |
| `saved` | with faults, on machines not hit | 24.6 | 393.2 | 1311 | 3599 | 38660347 |
| `seen_live` | with faults, on machines not hit | 22.5 | 327.7 | 1311 | 3526 | 288808265 |
| `lag` | with faults, on machines not hit | 0.5 | 20.5 | 66 | 1303 | 38653492 |

**The longest stall was 48 s, on a machine that was paused for 47. On machines that no fault hit it was 3.6 s with faults, and 3.8 s without.** In at least nine of the
120 five-second slices some such save took over 2 s, which is the limit for a server's failure, and four of those had no fault in force. Those four were each on one to three machines,
all among the 16 busiest of the 222 small ones, but we did not trace where the time went. The waits of laptops that were cut off outlasted their partition by at most 3.5 s, where the rehearsal had 16. On four such machines, 19 deliveries came up to 20 s after the healing, which is the 39 s above.
They were [most likely](../faults.md#three-delays-that-had-no-explanation) of edits whose authors had gone offline meanwhile, and which a closed connection still carried to the owner.

| fault | machines | at, s | lasts, s | longest save meanwhile, ms | on machines not hit |
| --- | --: | --: | --: | --: | --: |
| pause | 12 | 39 | 45 | 47240 | 1595 |
| pause | 1 | 44 | 20 | 1457 | 1457 |
| pause | 1 | 74 | 20 | 47240 | 1595 |
| partition | 8 | 99 | 26 | 28754 | 1483 |
| power_loss | 12 | 104 | 10 | 1061 | 1011 |
| power_loss | 1 | 129 | 10 | 28754 | 1519 |
| partition | 14 | 154 | 26 | 27357 | 2498 |
| pause | 8 | 204 | 40 | 42517 | 1511 |
| power_loss | 1 | 209 | 8 | 1511 | 1511 |
| one_way | 13 | 224 | 27 | 42517 | 2039 |
| power_loss | 1 | 254 | 10 | 30300 | 2243 |
| pause | 1 | 269 | 15 | 2901 | 2901 |
| pause | 12 | 319 | 47 | 48066 | 1449 |
| pause | 1 | 324 | 20 | 1339 | 1339 |
| pause | 1 | 354 | 20 | 48066 | 1559 |
| partition | 12 | 379 | 28 | 27941 | 3599 |
| power_loss | 8 | 384 | 10 | 2366 | 2366 |
| power_loss | 1 | 409 | 10 | 27941 | 3599 |
| partition | 10 | 434 | 26 | 28858 | 2483 |
| pause | 12 | 484 | 40 | 45947 | 1580 |
| power_loss | 1 | 489 | 8 | 1580 | 1580 |
| one_way | 13 | 504 | 27 | 45947 | 1793 |
| power_loss | 1 | 534 | 10 | 45947 | 1793 |
| pause | 1 | 549 | 15 | 1984 | 1984 |

Faults overlap, so one stall can show in several rows.

## Cores and memory

| role | machines | cores in all | most on one | MB in all | most on one |
| --- | --: | --: | --: | --: | --: |
| store | 3 | 2.97 | 2.37 | 3184 | 1108 |
| *whole store machine* | 3 | 5.55 | 3.75 | | |
| owner | 20 | 8.59 | 0.96 | 7218 | 464 |
| *whole owner machine* | 20 | 23.46 | 2.06 | | |
| large relay | 5 | 2.61 | 0.75 | 406 | 83 |
| large laptops | 5 | 6.97 | 3.59 | 43402 | 9098 |
| *whole large machine* | 5 | 10.57 | 4.09 | | |
| small relay | 222 | 37.34 | 0.26 | 36884 | 192 |
| small laptops | 222 | 40.77 | 0.48 | 84759 | 541 |
| *whole small machine* | 222 | 119.48 | 0.94 | | |

## Absent laptops

The twin is the same workload under `settled`, at a tenth of the size: 40 machines, 120 servers, 8,000 edits a second and six faults.
It too [lost nothing](fleet/settled.json). The plot shows it unscaled.

| the mean of minute | 1 | 2 | 4 | 6 | 8 | 10 | from 1 to 10 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| MB in one copy on the disks, `pinned` | 296 | 291 | 277 | 276 | 276 | 285 | **−4%** |
| `settled` | 30.6 | 31.4 | 31.6 | 35.3 | 37.3 | 40.5 | **+32%** |
| MB in the manuscripts' files, `pinned` | 186 | 189 | 193 | 195 | 198 | 200 | +8% |
| `settled` | 18.8 | 19.6 | 22.0 | 24.1 | 26.2 | 28.2 | +50% |
| roots, `pinned` | 849 | 5,258 | 23,433 | 34,387 | 40,218 | 44,571 | |

The disks are about level under `pinned`: the first minutes held what the stage had left, and from the fourth they rose by 3%. Its files still grew by 0.6% a minute, against 4% under `settled`; the visible text grows too, and
we did not measure its share. Roots were slowing, at 4.5 for each open manuscript, but **had not levelled off in ten minutes**. They do so once the
text that an absent laptop saw has been replaced, which takes [many times these edits](absent.md#why-those-roots-rose-and-where-they-stop).

## Roots, with 250,000 marks

Such manuscripts would have starved the others of cuts, so they had a fleet of their own: 11 machines with 60 cores, for 30 minutes, through ten pauses, partitions
and power losses. The options are [those of the run on one machine](absent.md#250000-marks-through-200-cuts-on-the-service): four manuscripts, each with a laptop
away throughout, whose writers keep replacing the text under the marks. Of 37 million logged edits, 2.5 million were late merges, and
[nothing was lost, wrong, doubled or refused](fleet/roots.json).

![Roots, bytes and mark runs at each cut](fleet/roots.svg)

| manuscript | 0 | 1 | 2 | 3 |
| --- | --: | --: | --: | --: |
| its last 200 cuts with the laptop away | 292 to 491 | 191 to 390 | 185 to 384 | 445 to 644 |
| roots: the median of the first 50 of those | 40,650 | 42,360 | 42,838 | 40,724 |
| of the last 50 | 38,336 | 38,184 | 38,510 | 38,292 |
| kB: the median of the first 50 | 1,890 | 1,847 | 1,869 | 1,841 |
| of the last 50 | 1,889 | 1,878 | 1,920 | 1,829 |
| the most at any cut | 2,280 | 1,998 | 2,238 | 2,023 |
| kB once the laptop was back, with no root | 664 | 674 | 669 | 634 |

**Over those 200 cuts roots fell by 6 to 10%, and bytes changed by −1 to +3%.** Both rose for the first nine minutes, while the text that the absent laptop saw was being
replaced. From the 13th minute one copy on the stores' disks held 13 to 14 MB.
