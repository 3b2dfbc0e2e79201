# Release 1.3's results

This is the page of results as it stood before release 1.4 was measured. [The current results](../../docs/results.md) replace it where they overlap.
A figure is of 1.3 unless its line names a release. Each has the command that made it. Misses are in bold. What is given only for an earlier release has not been measured since.
[The journal](../README.md#measurements) has the earlier runs, and [the glossary](../../docs/glossary.md) the terms.

Stet was built for 30,000 laptops and 10,000 open manuscripts, at a *peak* of 80,000 edits a second. At that load, 99% of
keystrokes (p99) should reach a co-editor within 50 ms.

## Size

The full-size manuscript has 600,000 live characters, of 9 million ever typed, and has had 250,000 marks and 200 cuts.
Its floor, the visible text and formatting under Stet's own compressor, is 165 kB. These are all that a service with an archive stores
of it, apart from versions and images (`go run ./bench/engine -marks history away`).

| besides its writers, it is pinned by | at rest | the most while they write |
| --- | --: | --: |
| nobody | 168 kB, 1.02 × floor | 193 kB, 1.17 × |
| a backup a day old | 263 kB, 1.59 × | 280 kB, 1.69 × |
| a laptop away for a week | 279 kB, 1.68 × | 302 kB, **1.82 ×** (the aim is 1.5) |

With all 250,000 marks still visible the floor is 679 kB, and it takes 1.05 times that at rest (`make sizes`).

Those are easy books, since their marked text is never typed again. In this one it is. All 250,000 marks stay visible while the text under
them is revised, a few letters at a time, until 9 million characters have been typed. Laptops leave at even intervals, each on its own cut and with unsent edits. Its floor is 400 kB.
The cluster has three store nodes, a server and an archive (`NODES='--keep-versions 0' bench/away.sh DIR -away N write visit`).

| laptops away | 0 | 1 | 3 | 30 |
| --- | --: | --: | --: | --: |
| stored just before they return, × floor | 1.14 | 1.55 | 2.84 | **7.3** (the aim is 6) |
| a newcomer's download, kB | 456 | 457 | 461 | 460 |
| its memory, MiB | 60 | 59 | 59 | 59 |
| the largest node's peak, MiB | 436 | 390 | 403 | 463 |

Chromium opens the last in 4 s (`browse`). With no archive, release 1.1 stored **4.3, 11 and 49** times the floor for 1, 3 and 30 away, and peaked at 1.4, 2.5 and 5.2 GiB (`make story`).
With 30 away that book weighs 54 MiB, and each laptop takes gigabytes.

The oldest of the 30 brings 100,000 keystrokes (`first`, on eight cores). In release 1.3, all saw them after 5.0 to 6.4 s. Co-editors' keystrokes meanwhile took at most 95 ms, and the node 692 MiB.
If the other 29 return at once (`others`), on a busy machine, the last is saved after **284 s,** and one keystroke in twenty takes over 100 ms.

An ordinary copy edit rewrites a third of a book (`stetlab book --copy-edit N`). With 10, 100 and 1,000 laptops away it takes **1.51, 1.54 and 1.72** times the 144 kB that it does with none; the aims are 1.25, 1.4 and 1.6.
With 1,000 away, a newcomer downloads 15% more and holds 22% more (`bench/away.sh DIR -book copy-edit -paced=false -away 1000 write visit`).

A real paper, with visitors who each hold a different pin for ever, takes 1.86 times its floor for 10 of them, 2.19 for
100 and 3.58 for 1,000 (`go run ./bench/engine visitors`). That grows with each visitor who never returns, until its pin is [retired](../../docs/operating.md#absent-laptops). With a new visitor every day whose pin expires, a book stays
level for a year (`go test ./internal/lab/player -run AYearOfVisitors -v`).
Twenty versions, each 1% apart, take 1.7 times the floor together (`go test ./internal/versions -run Twenty -v -scale 1`).

## The engine

Release 1.0 applied the full-size manuscript's whole log in 2.9 s, and merged 100,000 late edits in 87 ms (`go run ./bench/engine speed`, on an idle EPYC).

After 5,000 moves the full-size manuscript stores 9 bytes more for each, and a key takes under a tenth longer. But opening it takes **39% longer** (48 ms, and not 34), and a key in a new place **44%**, where the aim
is a quarter (`go run ./bench/engine moves`). Deletions that can be undone add 8% to the revised book with one laptop away, and **14%** with three, where the aim is a tenth
([how](../what-hides-cost.md)).

Against release 1.1, `stetlab replay` takes 1.09 times as long for `stetlab book --scale 0.1`, 1.07 for `--scale 0.02 --marks visible` and **1.27** for `--scale 0.05 --away`, where the aim is 1.1.
The revised book, at a twentieth with three away, takes 0.91. Those are medians of three runs in turn. Scripts in which many laptops visit take [up to **1.9** times as long](../what-hides-cost.md#a-whole-replay-is-slower).

### A whole cut

This is a server's processor time for all of a cut, in ms, after ten minutes of typing in the full-size manuscript. Each is the median of three runs of `go run ./bench/cut` on an idle EPYC.
A book is *shelved* if there is an archive and a laptop has long been away. The aims are 40 and 200 ms.
Before snapshots were loose, typing took 278 / 196 and 1,925 / 807, on a busy machine.

| plain / shelved | marks come and go | all marks visible | the first, at 2 million characters |
| --- | --: | --: | --: |
| typing | 35 / 31 | **333** / 114 | 103 / 60 |
| its worst run | **57** / **49** | **348** / 169 | 107 / 62 |
| and a word replaced in 300 places | 40 / **107** | **356** / **377** | 102 / 159 |
| in 500, so that a version is kept | **154** / **245** | **1,095** / **1,531** | |
| the first cut after a rest | 73 / 174 | 618 / 738 | 205 / 406 |
| the last, which packs it tightly | 197 / 152 | 896 / 1,397 | 410 / 429 |
| kB while it is [loose](../../docs/design.md#loose-snapshots) | 248 / 288 | 1,154 / 1,267 | 762 / 874 |
| kB at rest | 169 / 194 | 683 / 707 | 477 / 586 |

## One machine

`make bench` runs a cluster and 7,500 laptops at 20,000 edits/s. **Here Stet is slower and dearer than release 1.1.**
These [runs](../a-keystroke.md#the-standard-benchmark) took turns on a virtual EPYC of 32 cores. Only the third pair had a quiet host. No edit was lost or wrong.

| | 1.1 | now |
| --- | --- | --- |
| p50 to a co-editor, ms | 24, 28\*, 22 | 26\*, 31\*, 23 |
| p99 | 46, **127**\*, 38 | **199**\*, **80**\*, **70** |
| the cluster's cores | 5.2, 5.1, 5.1 | 5.4, 5.7, 6.0 |

\* The load ran over 5 ms late at p99, which makes a run invalid.

An archive [added 4 to 9%](../archive.md#what-it-costs) to the processor time (`CLUSTER='--archive DIR'`), when a cluster had 12 partitions and commits always lingered.

A small import over HTTP takes 14 to 25 ms, and a small export 4 to 6, against 45 to 52 and 16 to 22 in 1.1 (`bench/small_files.py`, three runs on an idle machine).
While 20 words a second are replaced in a book with 250,000 marks, a co-editor has them within 42 ms at p99 (`make bench-features`, one run on a busy machine; it times [every feature](../every-feature.md)).

An import is one commit, so it stalls its partition once. The longest wait there was 64 to 180 ms for a book of 2 million characters, and up to
**411** ms for 16 million (`bench/import_delay.py`, three runs on a busy machine).

During [seven attacks](../coats.md#the-sieges) on one book, saving in another takes 6 to 22 ms at p99 (`make bench-siege`), and once took **156** on a busy machine. In 1.0, acknowledging slowed by up to **2.9 times**.
In a browser with both books open, [that takes](../a-flood-and-a-backlog.md) up to 91 ms under long marks, and **152** under dead text, where 1.1 took 64. Two other attacks last took up to **834** (`make bench-siege-browser`).

## A keystroke

`bench/keystroke.py` ran three store nodes and light laptops on loopback, with every sync on the nodes, on a virtual EPYC of 32 cores.
Waits are to a co-editor, as p50 / p99. [The journal](../a-keystroke.md) has the profile.

| | 1.1 | now | the aim |
| --- | --- | --- | --- |
| 4,000 edits/s (`--cores 8 --seconds 8`) | 14.5 / 25 ms, on 1.3 cores | **3.5** / 7.0, **3.6** / 8.7 and **3.9 / 11.3** ms, on 3.4 cores | 3 / 10 |
| 32,000 edits/s (`--rate 32000 --servers 3 --cores 14 --seconds 20`): µs for each | 216, 216 and 227 | 157, 157 and 159, which is **0.73** | 0.6 |
| its wait | 10 / 23, 24 and 27 ms | 14.5 / **26, 27 and 30** ms | p99 no worse |
| its wait until "Saved" | 9 / 21 ms | 81 / 113 ms | 150 |

With only two cores, 4,000 edits/s took **10 / 35** ms, in one run on a shared disk.

**Against Hocuspocus, Stet has lost ground** (`make bench-peer`). Release 1.1 carried 1.9 to 3.3 times its edits for each core within 50 ms, and the aim is 5.
One comparison gave **1.7**: 2,828 edits/s for each core against 1,682 (`--budget 80 --from-peer 2000`, with both halves at once on separate cores).
At 4,000, three of six runs kept within 50 ms. Each run now includes a sweep, and 1.1's did not: see [the journal](../a-keystroke.md#the-loss-against-hocuspocus).

## The cluster

[Release 1.0](release-1.0.md#the-cluster) carried [the peak](../../bench/load.md) for ten minutes with a p50 of 18 ms and a p99 of 45, on 3 store nodes and 12 servers of 4 virtual cores
(`bench/machine.sh --laptops 30000 --docs 10000 --rate 80000 --stored 100000 --duration 10m`). Shorter runs took up to **70** ms.
It missed its aims for cost: **9.8 to 11.3** cores at the peak, **1.8 to 2.1** at a tenth, and **0.19** idle (`bench/idle.sh`).
A slow disk once raised p99 to **60** ms, and 100 laptops opening one book took up to **356** (`--openers 100`).
Four times the machines carried three times the load. The most tried was **476,000** edits/s, where the aim is a million.

## Real books

The aim is [300,000 laptops and 250,000 edits/s](../../bench/books.md), with TLS and an archive, for thirty minutes. **Only three tenths of that has been run, for 330 s,** on 6 store nodes and 18 servers.
Other tenants starved some of the virtual machines, and **the run is invalid,** as the load ran 31 ms late. Nothing was lost or wrong. [The journal](../books.md) has the rest.

| | result | the aim |
| --- | --- | --- |
| p99 to a co-editor | **1.9 s**; about **74 ms** in the last 90 s | 50 ms |
| cores | 22.5; **75** for the whole, in proportion | 30 |
| a zone loses its power | most saving went on within 3 s; the longest wait was **29 s** | 3 s |
| all 90,000 laptops reconnect | back within 5.4 s | 60 s |

At half of the aim, on too few machines, **the network was overloaded, laptops kept dialing again, and waits grew without end.**

## Faults

These are [the longest waits](../quick-failover.md#results) to be saved, in seconds, with an archive, on one machine of 32 cores (`bench/failover.py`). No edit was lost or wrong.

| edits/s | store node killed / paused | server killed / paused | co-editors on the paused server |
| --- | --- | --- | --- |
| 32,000, the worse of two runs | 0.22 / 0.83 | 0.42 / 1.0 | **3.1** |
| 80,000, one run | **1.1 / 1.3** | **1.1** / 1.4 | **3.2** |
| the aim | 0.3 / 1 | 0.5 / 1.5 | 1.5 |

Before failover was reworked, the first row was 0.25 / 1.0, 0.38 / 0.89 and 2.5.

[Release 1.0](release-1.0.md#faults) lost nothing in 100,000 simulated runs (`make sim`), 100 faults on separate machines (`bench/store-faults.sh`) and 79 on one (`make chaos`, `make trials`).
At the peak on separate machines, saving waited up to **2.2 s** for a lost store node and **2.8** for a server (`bench/machine.sh`).

[27 real power cuts](../power-cuts.md), 16 of them of every node at once, lost no confirmed edit, import, image or version (`bench/confirmed.py`).
With nine nodes in three zones, on one machine at 600 edits/s, losing a zone stalled saving for [at most 1.7 s](../zones-and-healing.md) (`make sites`).
A store node with 9 GB, or with 2 million manuscripts, [restarts within 6 s](../sweeping-what-changed.md#results), takes under 0.9 GB of memory, and writes 15 MB a minute under light typing (`make library`).

## The fleet

[Release 1.0](release-1.0.md#the-fleet) ran 1,200 servers at the peak for ten minutes, through 15 faults, with nothing lost or wrong ([`stetlab fleet`](../../bench/fleet.md)).
**That was on 256 machines, where the aim is 1,000,** and p99 was **90** ms. When a store node failed, saving waited up to **1.9 s**, and co-editors **2.7**.
**The manuscripts' files still grew by 0.5% a minute.**

## A backend's calls

Median milliseconds of five calls, on a busy machine, for a page / a book. The page has 2,000 characters and 5 threads, and each call names 10 anchors.
The book has 2 million, 10,000 marks and 2,000 threads, and each call names 1,000.

| | list threads | reply | add anchors | find them |
| --- | --- | --- | --- | --- |
| Go | 0.03 / 19 | 0.1 / 8 | 0.1 / 20 | 0.1 / 12 |
| Node, with its disk | 2 / 84 | 7 / 53 | 7 / 1,441 | under 1 / 29 |
| HTTP, store in memory | 4 / 570 | 2 / 171 | 2 / 153 | 1 / 141 |

Node's `editTree` takes 25 / **4,110**. Among 2 million manuscripts, listing 200 takes 3, or **1,218** when the server reads the names again, at most every 5 s.
An anchor is stored in 10 to 17 bytes, and weighs 169. [The journal](../threads-interface.md#every-calls-time) has the other calls.

    go test ./internal/api -v -run 'HowLongA|AnAnchorCosts' -time-annotations -time-backend -time-suggestions
    cd web && npx tsx test/annotations-bench.ts

## The editor

The targets for the full-size manuscript are to open within 1 s, and to paint a key within 25 ms at p99. **With ordinary
marks a key can just miss that. With all 250,000 visible both are missed.**

`make bench-browser`, in Chromium drawing in software, on an idle machine; milliseconds, over three or four seeds:

| marks | first visit | open | key p50 | key p99 | p99 with a co-editor, and a cut every 2 s |
| --- | --: | --: | --: | --: | --: |
| ordinary (release 1.0) | 982 to 1,203 | 795 to 975 | 11 to 13 | 21 to 26 | 21 to 27 |
| all visible (one seed, `--keys 200`) | 2,622 to 2,961 | 2,040 to 2,561 | 22 to 23 | 54 to 68 | 40 to 44 |

Opening starts from a newly started browser. A first visit also downloads the manuscript and 2.4 MB of editor. A key is
timed until the page has painted it; [the journal](../browser-speed.md) has the method and each run. In a long
manuscript only the paragraphs near the screen are drawn, so a screen reader sees only those.

Of 35 pairs of concurrent edits that we chose, [the binding](../../bench/bindings/README.md) always merges all as expected,
Automerge's 17, and Yjs's and Loro's 9.
