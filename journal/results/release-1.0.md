# The results of release 1.0

> These runs were made for release 1.0, before text could be moved. [The current results](../../docs/results.md) have what has been measured since. Misses are in bold.

## The engine

These are medians of three runs on an idle EPYC (`go run ./bench/engine speed`). `make bench-engine` runs Loro beside it.

| the full-size manuscript | marks come and go | all marks visible |
| --- | --: | --: |
| apply its whole log, with the cuts | 2.9 s | 4.0 s |
| open a laptop's snapshot and read it | 8 ms | 126 ms |
| take a cut, and compress its snapshot for the store | 138 ms | 397 ms |
| merge a backlog of 100,000 late edits | 87 ms | 208 ms |
| memory held | 2 MB | 44 MB |

The dearest edits that a search has found cost a laptop 31 µs and 148 bytes of memory for each byte accepted
(`go run ./bench/costs -for 8m`). They are marks laid over hundreds of others. During seven attacks on one book, the p99 of
saving in another rose by at most 1.6 times (`make bench-siege`). That of acknowledging rose by up to **2.9 times**, to 6 ms, and
in a browser that has the attacked book open too, to as much as **850 ms** (`make bench-siege-browser`).

## The cluster

These are for [the standard load](../../bench/load.md), on 3 store nodes and 12 editing servers (`bench/machine.sh --laptops 30000
--docs 10000 --rate 80000`). The machines were virtual, with 4 cores, and 3 ms apart. Waits are from a keystroke to a co-editor.
No run lost or misread an edit. [The journal](../half-the-wait.md) has every run, and [these](../../docs/results/cluster.jsonl) are their lines.

In ten minutes at the peak, p50 was 18 ms, p99 45 and p99.9 91 (`--stored 100000 --duration 10m`). From the second minute to
the tenth, the servers' memory stayed at 1.3 GB and the stores' disks at 1.6 to 1.9 GB. The stores' memory went from 2.3 to 2.5 GB.

![Waits and rates over ten minutes](../../docs/results/peak.svg)

Three runs of 40 s, in which other tenants took up to a third of a machine's time, had a p99 of 49 (with **166** at p99.9), **55**\* and **70**\* ms. That is
**0.69 to 0.82** of [the earlier store's](../store.md), where the aim is 0.6.

| cost | cores | the aim |
| --- | --- | --- |
| the peak | **9.8** in the long run, **10.7 to 11.3** in the short ones | two thirds of the earlier store's 11.0 to 11.6 |
| a tenth of it, on two servers | **1.8 to 2.1** | 1.5 |
| idle, with four servers on one machine (`bench/idle.sh`) | **0.19** | 0.1 |

| at the peak | result | the aim |
| --- | --- | --- |
| overloaded, with only 4 servers, for a minute | p99 471 ms; 3,728 connections made | 500 ms; under 30,000 |
| 5% of all packets lost | p99 303 ms; 1,794 connections made | the same |
| a burst of 240,000 edits/s (`--burst 240000`)\* | p99 up to 330 ms, and over within 3 s | 5 s |
| 3,000 laptops return with backlogs (`--returners 3000`)\* | the others' p99 81 ms; all caught up in 9 s | 250 ms |
| 100 open a full-size manuscript at once (`--openers 100`) | within 254 ms\*, and **356** on 8 servers | 300 ms |
| with the access hook and webhooks | p99 40 and 42 ms; without them, 37 to 50 | no worse |
| one store's syncs are delayed to 8 ms | p99 from 37 to **60** ms; again, from 50 to 46 | a fifth more |

\* The load generator ran over 5 ms late at p99, which makes a run invalid. That lateness is part of its waits.

Four times the machines carried three times the load within 50 ms, which was the aim. [These runs](../scaling.md), and the last two rows above,
lasted about 30 s, on machines 2 to 3 ms apart. The median machine lost 3 to 20% of its time.

| store nodes + servers | edits/s within 50 ms, and p99 | beyond it |
| --- | --- | --- |
| 3 + 4 | 40,000: 30 to 33 ms | 48,000: 54 ms |
| 12 + 16 | 120,000: 40 and 47 ms | 160,000: 50.2 ms\*; **476,000**, the most tried: 258 ms\* (the aim is a million) |

## Faults

Nothing was lost, wrong, doubled or refused in any of these.

| test | command |
| --- | --- |
| 100,000 simulated runs of the whole system on Raft, and as many of the store alone | `make sim` |
| 100 faults on separate machines, over 3.9 million edits: power cuts, old and empty disks, flipped bits, partitions, and nodes added and removed | `bench/store-faults.sh` |
| 62 faults on one machine; and 17 losses of one node, each within its limit on the stall | `make chaos`, `make trials` |

At 80,000 edits/s, on virtual machines of 4 cores, the aim is that no edit waits over 1.5 s to be saved (`bench/machine.sh`).
The load generator ran about 15 ms late at p99, and some seconds without any fault had waits of 1.3 s.

| fault | longest wait in each run, s |
| --- | --- |
| a store node of three loses its power | **1.53**, 1.46, 1.45 |
| it is paused | 1.1, 1.3 |
| it is cut off | **2.2, 1.6, 2.0** |
| one server of six loses its power | **2.8** |
| three nodes grow to six | 1.0, 0.9 |
| of five nodes, one is dead and another reboots | 1.2 |

A change that should shorten the wait after a cut-off has not been measured at this load. [The journal](../raft-store.md) has the rest.

## The fleet

In ten minutes at 80,000 edits/s, through 15 faults, nothing was lost, wrong, doubled or refused. **That was on 256 machines,
where the aim is 1,000.** It is one run of [`stetlab fleet`](../../bench/fleet.md), and [this](../../docs/results/fleet.json) is its result.

It had 1,200 editing servers, 24 store nodes, and 30,000 laptops with a database each. Another 10,000 laptops were away throughout.
Of 47.9 million edits, three died with their machine's power before they were acknowledged. All 100,000 manuscripts matched their replay.
The faults were pauses of up to 45 s, partitions and power losses. They hit up to 13 machines each, and seven hit a store node.

![Waits, edits saved and stored bytes](../../docs/results/fleet.svg)

| ms | to a co-editor: p50 | p99 | the longest wait to be saved |
| --- | --: | --: | --: |
| without faults | 23 | **90** (the aim is 50) | 775 |
| during faults, on machines not hit | 23 | **90** | 1,938 |

The longest stall was 47 s, on a machine that was paused for 45. No stall over 2 s came without a fault. When a store node failed,
saving waited about a second, and once **1.9** (the aim is 1.5). Some co-editors then waited **2.7 s**.

One copy on the stores' disks stayed between 272 and 288 MB, by each minute's mean. **The manuscripts' files within that still grew
by 0.5% a minute, and [roots](../../docs/glossary.md) had not levelled off,** at 4.5 for each open manuscript.

The servers took 79 cores and the stores 17. The machines were virtual, and most laptops shared one with their server.
[The journal](../fleet.md#256-machines-on-the-new-store) has the rest.
