# A fleet of 100 machines

> These runs were of code from before 1.0. [The current results](../../docs/results.md) replace them.

**In three runs with faults, nothing was lost, wrong, doubled or refused.** Each is one run of [`stetlab fleet`](../../bench/fleet.md), at ccfd791, with
120 servers; [the result lines](fleet-100/results.jsonl) are in the order below. The machines were virtual, 2 ms apart, with 128 cores in all: 3 stores
and 4 owners of 4, one of 8 for the crowd, and 92 of 1. Their speeds vary, by up to 2 times, and their tunnels take about as much as a server does.

| run | laptops, and those away | manuscripts, open and all | edits/s | lasts, s | faults | edits | late merges | seen p50, ms |
| --- | --- | --- | --: | --: | --: | --: | --: | --: |
| a tenth of the load, `pinned` | 3,000 + 1,000 | 1,000, 10,000 | 8,000 | 240 | 12 | 1,910,030 | 317,619 | 20 |
| the same, `settled` | 3,000 + 1,000 | 1,000, 10,000 | 8,000 | 240 | 12 | 1,909,929 | 309,023 | 21 |
| all the manuscripts, `pinned` | 10,400 + 10,000 | 10,000, 100,000 | 20,000 | 100 | 3 | 1,998,785 | 938,697 | 39 |

In the third, each store node wrote about 40 MB/s, and [the cuts fell behind](../fleet.md#100-machines).

## Stored bytes

| MB, the mean of the 30 s up to | 60 | 90 | 120 | 150 | 180 | 210 | 240 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| the manuscripts' files, `pinned` | 18.8 | 19.0 | 19.2 | 19.2 | 19.4 | 19.5 | 19.6 |
| `settled` | 18.9 | 19.5 | 20.0 | 20.6 | 21.3 | 21.6 | 22.3 |
| one copy on the disks, `pinned` | 30.5 | 30.3 | 30.4 | 31.2 | 31.2 | 31.1 | 32.4 |
| `settled` | 31.4 | 30.9 | 32.2 | 32.1 | 33.3 | 35.0 | 34.3 |

The files grew by 4% under `pinned`, and by 18% under `settled`. **So `pinned` was not yet quite level:** four minutes rewrite
little of what an absent laptop saw of a long manuscript. On the whole disks the difference is hardly more than their swings. Roots rose to 2.4 for each
open manuscript, and were still rising; the dips are new owners, which count none until their first cut. [Short manuscripts alone](absent.md) do level off.

![Waits, stored bytes, roots, cores and memory](fleet-100/fleet.svg)

## The first run

| wait, ms | when | p50 | p99 | p99.9 | longest | samples |
| --- | --- | --: | --: | --: | --: | --: |
| `local` | without faults | 1.5 | 852.0 | 1311 | 1554 | 279906 |
| `saved` | without faults | 18.4 | 917.5 | 1442 | 31080 | 275617 |
| `seen_live` | without faults | 20.5 | 917.5 | 1311 | 31384 | 3635263 |
| `lag` | without faults | 0.6 | 852.0 | 1311 | 1543 | 279917 |
| `local` | with faults | 1.5 | 9437.2 | 33554 | 36375 | 1630124 |
| `saved` | with faults | 18.4 | 16777.2 | 33554 | 37070 | 1633988 |
| `seen_live` | with faults | 20.5 | 655.4 | 23069 | 37069 | 19939625 |
| `lag` | with faults | 0.6 | 9437.2 | 33554 | 36135 | 1630113 |
| `local` | with faults, on machines not hit | 1.5 | 5.6 | 16 | 1225 | 1546222 |
| `saved` | with faults, on machines not hit | 18.4 | 393.2 | 983 | 36177 | 1552849 |
| `seen_live` | with faults, on machines not hit | 20.5 | 458.8 | 983 | 36230 | 19125290 |
| `lag` | with faults, on machines not hit | 0.6 | 1.9 | 7 | 1187 | 1546215 |

| role | machines | cores in all | most on one | MB in all | most on one |
| --- | --: | --: | --: | --: | --: |
| store | 3 | 1.64 | 0.97 | 621 | 268 |
| *whole store machine* | 3 | 3.29 | 2.11 | | |
| owner | 4 | 1.23 | 0.71 | 816 | 211 |
| *whole owner machine* | 4 | 2.81 | 1.61 | | |
| large relay | 1 | 0.57 | 0.63 | 73 | 73 |
| large laptops | 1 | 1.73 | 5.81 | 6462 | 6462 |
| *whole large machine* | 1 | 2.36 | 6.17 | | |
| small relay | 92 | 4.54 | 0.11 | 3547 | 63 |
| small laptops | 92 | 6.57 | 0.30 | 14736 | 391 |
| *whole small machine* | 92 | 14.97 | 0.50 | | |

| fault | machines | at, s | lasts, s | longest save meanwhile, ms | on machines not hit |
| --- | --: | --: | --: | --: | --: |
| pause | 5 | 32 | 36 | 37070 | 1302 |
| pause | 1 | 36 | 16 | 1302 | 1302 |
| pause | 1 | 60 | 16 | 37070 | 1302 |
| partition | 3 | 80 | 21 | 25265 | 1011 |
| power_loss | 5 | 84 | 8 | 23124 | 893 |
| power_loss | 1 | 104 | 8 | 36177 | 36177 |
| partition | 7 | 124 | 21 | 29504 | 8323 |
| pause | 3 | 164 | 32 | 32219 | 4180 |
| power_loss | 1 | 168 | 6 | 4073 | 4073 |
| one_way | 6 | 180 | 21 | 32219 | 4180 |
| power_loss | 1 | 204 | 8 | 24937 | 8212 |
| pause | 1 | 216 | 12 | 9140 | 9140 |

The start was announced 1.5 s late, which is the p99 without faults; over the next 25 s that of `saved` was 29 to 53 ms.

**Laptops that had been cut off took up to 16 s after the healing to save.** Their waits are the 31 s without faults, and the 36 s on machines not
hit. The machines' network also lost some links after the second partition, and five machines that no fault was aimed at stalled for 4 to 9 s. On the other 74,
no save took 2 s. Laptops have [since been made](../faults.md#coming-back) to return within 3.6 s, as measured on one machine.
