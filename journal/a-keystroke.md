# When a keystroke waits

## The problem

At 4,000 edits/s a keystroke took 15 ms to reach a co-editor, and most of that was deliberate: commits lingered *longer* while they were
small, up to 18 ms. At 32,000/s an edit cost three times its floor. The aims were 3 ms at the median and 10 at p99, 0.6 of the cost, and five
times Hocuspocus's edits for each core. [The results](results/release-1.3.md#a-keystroke) say how far each was reached.

Unless stated, runs here are of `bench/keystroke.py` on virtual EPYCs, one run of 6 to 20 s each, and none lost or misread an edit. "Quiet" is a machine
that ran nothing else, though its host had other tenants. "Shared" had eight cores to itself but not the disk, and there p99 means little.
Cells are p50 / p99 to a co-editor in ms, and µs for each edit as servers + stores.

## The rule

Four places gather work: a shared laptop disk, a server's reads, a node's commits and a server's writes. Each now waits for its longest
wait times the square of its load ([`batching.Load`](../internal/batching/load.go)). The load is a rate, divided by the share of 1.5 cores that is spare.
The longest wait for a commit went from 6 ms to 12, since that one wait also joins a crowd's writes.

## What each change gave

| change | where | before | after |
| --- | --- | --- | --- |
| The rule, by rate alone; with [convoys](convoys.md), which came at the same time | shared, 4,000/s, 4 cores | 15.2 / 27, 113 + 252 | 4.3 / 15, 187 + 493 |
| A beat starts only when the last has ended, and not [after 2 ms](../experiments/overlapping-beats/README.md) | quiet, 4,000/s, 8 cores | 4.0 / 9.3, 235 + 605 | 3.5 / 6.8, 223 + 588 |
| Spare cores count | shared, 10,000/s, 2 cores | 34 / 178, 53 + 122 | 21 / 160, 58 + 108 |
| A pipe's writer yields once, so that a beat's partitions share its write. The first run was being profiled | quiet, 32,000/s, 14 cores | 14.5 / 29, 94 + 88 | 14.3 / 25, 83 + 74 |
| Receipts wait up to 90 ms for the next write | quiet, 32,000/s, 14 cores | 4.5 writes for each edit, 96 + 78 | 4.1, 84 + 74 |
| A socket has a stack and a buffer only during a message | shared, 4,500 laptops | 215 MB | 106 MB, and no change in cost |
| The ledger is hashed without allocating | shared | 4.5% of the stores' time | 4.2% |
| A shared disk follows the rule | | not measured by itself | |

An idle laptop with TLS holds about 10 kB of a server's heap, of which TLS has 6. Package `tls` also keeps a buffer as large as the laptop's longest record.

**The price** is at light load: 4,000 edits/s take 3.4 cores where they took 1.3, if the cores are there. Eight times as many
take 5.0, where they took 6.9, and their median is nearly 5 ms longer.

## Receipts

The owner marks a delivery that tells its author nothing but the author's own edits or presence. A busy server lets those wait.
A program that waits for each save would then make eleven edits a second. These were the ways to spare it:

- **Guess at the server,** from how soon a push follows a receipt. A program that does other work in between looks like a typist.
- **A flag in the push.** The call that waits may come after the push has left.
- **A ping with data,** which `WaitSaved` and `saved()` send at most once a second. That was chosen. On a server that was made to seem
  busy, such a loop took 14 ms for each save, and one that only polled its status 99. The API's own laptops have no socket, and never wait.

## Wrong guesses

- **That the rate alone would do.** Work without waits uses about as many cores as ten times as much in batches, so a process's own use
  tells nothing, and I concluded that cores need no watching. On two cores at 10,000/s that was worse than the old fixed wait, 34 ms against 21.
  Spare cores come from `/proc/stat`. A container's quota does not show there, so they are capped by what the process has left of `GOMAXPROCS`.
  That is at least 2 under any quota, and misses other processes in the container. It has not been timed under a quota.
- **That timer slack delays commits.** Without it the median went from 3.5 to 3.4 ms, for a tenth more cost.
- **That fewer threads would save wake-ups.** Two for each node in place of four gave 18 / 50 at 32,000/s, and cost as much as the yielding pipe. One, on two cores, was slower too.
- **That the WebSocket library, or the ledger's hash, was worth replacing.** They are about 5% of a server and 4% of a store node.

## The loss against Hocuspocus

I ran `make bench-peer` only at the end, which was a mistake: it gave 0.71, with 2,000 edits/s for each core against 2,828. The disk was shared, and
only Stet waits for it. These are single runs of Stet's half, at 4,000 for each of two cores. Cells are p50 / p99 in ms, and the cores used.

| | quiet | shared |
| --- | --- | --- |
| release 1.1 | 21 / 35, 1.10 | 21 / 36, 1.16 |
| now | 15 / 61, 1.28 | 20 / 98, 1.44; and 21 / 236 |
| with 12 partitions in place of 24 | 16 / 42, 1.29 | |
| with no sweep during the run | 17 / 34, 1.34 | 18 / 54, 1.40 |
| with both | 15 / 31, 1.27 | |

So the tail comes mostly from the first sweep, 10 s after a node starts; later ones come every 100 s. I took it that release 1.1 swept then too.
It first swept after 100 s, so **no run of 1.1 in this comparison ever met a sweep**. Here all three nodes rewrite 13 MB each, within a quarter of a second.
Moving the sweep back would only flatter short runs, and a node that had restarted would erase later.

So a sweep now [rests as it writes tables](../internal/store/datanode/pace.go), a sixteenth of a second for each megabyte. The rests end after a thirtieth of
`--sweep`, so that erasure keeps its deadline, and at once if Pebble stalls a write. A sweep of over about 150 MB therefore ends at full speed, as before.
These are p99 in ms, in three runs on a quiet machine, where four clusters shared the disk:

| edits/s for each of two cores | 4,000 | 6,000 |
| --- | --- | --- |
| without rests | 49, 57, 53 | 123, 137, 143 |
| with rests | 33, 76, 35 | 109, 77, 63 |
| with rests, and 3 spare cores as plenty in place of 1.5 | 37, 46, 37 | 114, 68, 112 |
| no sweep | 37, 45, 33 | 48, 55, 111 |

On a shared disk, at 4,000, the rests gave 41 and 63 against 59 and 99. A whole comparison then gave 1.7, on a host with busy neighbours: Stet missed at 4,000, with 88 ms,
where 1.1 had just passed with 43. Hocuspocus carried less than in the run that gave 0.71, so much of that rise is not ours, and the loss is only partly made good.

The longer wait saved a tenth of a core at 4,000, but added 2 ms to the median and did nothing clear for the tail, so it was not taken.
Sweeping the nodes at different times has not been tried.

## The standard benchmark

`make bench` too was run only at the end, and **it is worse than in release 1.1.** That release (e42997f6) and 4878c1b7 took turns, in this order, on a virtual EPYC of 32 cores
that ran nothing else. Each run made 600,157 edits, and none was lost, wrong, doubled or refused. Waits are to a co-editor (`seen_live`), in ms.

| | p50 | p99 | p99.9 | longest wait to be saved | cores: servers + stores | their MB | the load's lag at p99 | valid | whole run: processor, s | kept waiting by the host, core-s |
| --- | --: | --: | --: | --: | --- | --- | --: | --- | --: | --: |
| 1.1 | 23.8 | 46.1 | 68 | 84 | 2.55 + 2.67 | 409 + 1,276 | 2.8 | yes | 1,249 | 129 |
| now | 26.4 | **198.7** | 287 | 360 | 2.77 + 2.58 | 304 + 1,448 | 52.7 | no | 1,229 | 565 |
| 1.1 | 28.4 | **127.0** | 193 | 254 | 2.42 + 2.64 | 440 + 1,372 | 12.3 | no | 1,116 | 273 |
| now | 30.7 | **79.9** | 122 | 166 | 2.87 + 2.82 | 300 + 1,497 | 5.4 | no | 1,187 | 414 |
| 1.1 | 21.5 | 37.9 | 49 | 71 | 2.39 + 2.70 | 417 + 1,353 | 2.0 | yes | 1,096 | 28 |
| now | 22.8 | **69.6** | 217 | 260 | 2.91 + 3.13 | 297 + 1,479 | 2.4 | yes | 1,092 | 31 |

Only the last pair is fair, as the host took little from either run. There p99 is 1.8 times as long, and the cluster takes 19% more cores. It also took 560 cuts against 425.
In every pair the servers take more processor time, and over a quarter less memory.

The cause has not been looked for. [The sweep](#the-loss-against-hocuspocus) is one suspect for the tail, and the 24 partitions another.
The median has little to gain here, since the laptops' own disks take 9 to 12 ms of it in both.

The rise in cores on `make bench` is recent. In three valid pairs, 3c1ea704 took 4.9, 5.4 and 5.0 cores, and 5b622204 took 5.8, 5.9 and 5.5.
Their waits were not kept, and the runs with 12 partitions that were to follow met a time limit.

## What is left

At 20,000/s on four shared cores, an edit cost 68 + 93 µs. The floor was estimated at 40 to 46, on a processor whose writes take 6 µs where these take 9.

| servers | % | stores | % |
| --- | --: | --- | --: |
| 3.8 writes to laptops, nearly all of it the kernel's, and half the laptop's end of loopback | 66 | ordering, hashing and delivering | 22 |
| reading | 15 | Pebble's log and syncs; its first sweep | 12; 11 |
| links, and finding each laptop | 11 | the scheduler and the collector | 18 |
| the scheduler | 5 | messages and Raft | 17 |
| | | cuts and files | 12 |

Only a longer wait can remove more writes: 2.3 of them go to co-editors in ordinary manuscripts. Of the 3.4 ms at 4,000/s, the sync is 1.1,
as the same run took 2.3 with the data in memory. Writing to a crowd one laptop after another is 0.6.
