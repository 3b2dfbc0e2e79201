# The peak with real books

The standard load has small manuscripts, no TLS, no archive and no find-and-replace. [A second one](../bench/books.md) has all four, at any share of the target:
300,000 laptops and 250,000 edits/s, within 50 ms at p99, on 30 cores. **That target has not been met, nor tried whole.**

## Choices in the load

- **How uneven?** The target does not say, and writes to laptops are most of a server's cost. By arithmetic, a power law with a writer for each ten readers would have doubled the standard load's deliveries
  for each keystroke. We took one for each fifty, and ten crowds, which gives 4 to 5 writes for each edit against the standard's 5.5.
- **Light laptops replace and move by number.** They have no text, but any number below the cut's length is a valid name. So a replacement spans the book, with the editor's Hides.
- **The check must know which cuts were early,** now that there are Hides. We had forgotten, and the first test called 361 things wrong. It now reads that from the ledgers.
- **A short run needs its share of cuts.** First the load asked for one of every manuscript, at a random time. But an operator's cut packs tightly, at five to ten times the cost of a busy book's
  [loose one](loose-cuts.md). Books now start with a draft of random length instead.
- **The minute after a reconnection is reported apart.** One process then makes thousands of handshakes, and its own lag reached 255 ms.

## What one machine showed

| wall | before | after |
| --- | --- | --- |
| Each tick visited every open manuscript, under the partition's lock. Those for which nobody waits now doze for up to 2 s | 4.8% of a store node with 170 in a partition: 26 µs a second for each | 1.5% with 2,100 in a partition: 3.6 µs, on other machines |
| Each finished write of a file visited 64 more. It now passes over those that doze | 3.9% | 0.6%, likewise |
| A find-and-replace of 300 matches is a large deletion, so the target makes about 40 versions of whole books a second | below | |

`BenchmarkThreeVersionsOfARevisedBook` has 840,000 characters. Each row adds to the one before. The machine was very busy, so trust the bytes more than the times.

| | 7,000 marks: ms of processor for six versions; MB allocated for three | 250,000 marks |
| --- | --- | --- |
| before | 660; 172 | 4,300; 1,282 |
| a changed word is found from its passage's ends | 540; 103 | 4,400; 1,180 |
| chunks are known by a checksum | 490; 93 | 3,900; 1,167 |
| `Compose` allocates once | 440; 82 | 4,200; 745 |
| reading back compares, in place of a digest | 540; 82 | 3,200; 746 |

The largest part left is block-sorting the first version, and expanding it at each later cut. We kept that, as a version is stored for 30 days. We did not try taking patches from the replay in place of comparing.

## The question for separate machines

At a twentieth of [the target](../bench/books.md), the nodes took 3.3 cores and the load 2.8, and on eight cores the load no longer kept up. So 32 cores carry about
a seventh. There a partition has some hundreds of open manuscripts, where the target has thousands; and no zone can lose its power.

**The question:** at half of the target, on nodes that each have about as much as they would at the whole, what breaks first? Is anything lost when a zone loses its power, and are
150,000 laptops back within a minute of reconnecting at once? Seven minutes will do.

## Three tries

All were at 0f6d1954, with six store nodes in three zones and twelve machines for the laptops, of 8 virtual cores each, about 2 ms apart. The bucket was SeaweedFS.
Their packets go through a tunnel that has one thread on each machine, and their speeds differed twofold. They took 107 core-hours.

**1. At half, the stage gave up.** Cuts get a quarter of a node's cores, however idle the rest, so the cluster cut about 27 books a second. The stage's 2,000 requests gathered at the slowest node,
timed out, and were repeated. It now keeps 500 under way and accepts a late cut, and took 463 s.

**2. At half, on six machines of servers, it collapsed within seconds.** Each of those carried about 220,000 packets a second, with the tunnel's thread at 98%, and sent 13% of its packets again.
That limit is the machines'. What followed is ours: **laptops gave their servers up and dialed again, 13,000 times a second in all, and half were unconnected at any time.** Waits grew with the clock,
to 38 s, until we stopped the run after a minute, unchecked. The load's own lag was mostly under 10 ms, and the stores had cores to spare. We had sized the machines by cores, and should have counted packets.

**3. At three tenths, on 18 servers, it ran to the end:** 90,000 laptops, 3,000 books and 76,000 edits/s for 330 s. Here are [the result](results/books/rehearsal.json) and [its timeline](results/books/rehearsal-timeline.jsonl).
Nothing was lost, wrong or doubled. **The run is invalid,** since the load lagged by 31 ms at p99.

| seconds | what | to a co-editor, ms, for each 5 s: p50 | p99 |
| --- | --- | --- | --- |
| 5 to 120 | Other tenants took over half of one store node's time, and of a machine with a crowd. The burst was at 60 | 41 to 98 | 200 to 6,300 |
| 120 to 155 | A zone lost its power, silently: two store nodes and six servers. It was back at 150 | 37 to 115 | up to 9,400; under 300 from 135 on |
| 155 to 230 | | 29 to 45 | 74 to 330 |
| 230 to 240 | All reconnected. **All 90,000 were back in 5.4 s** | 1,300, then 41 | up to 4,700 |
| 240 to 330 | The load lagged by 5 to 10 ms | 27 to 37 | 53 to 360; the median is 74 |

Over its calm minutes p99 was 1.9 s. In the ten busiest manuscripts it was 4 s for one, 195 to 316 ms for five, and 57 to 68 for four.

## The walls that are left

- **Cores.** Servers and stores took 11.2 each, or 294 µs for an edit. In proportion that is **75 for the target, where the aim is 30.** Batches grow with the load, so it should be less: the stores took 11.8 in the second try,
  though they were sent only part of its edits. On one machine at a twentieth it was 65. There, half of a server's time was the system call that writes to laptops; we have no profile of these servers.
  Of the stores' time, system calls took 19%, the scheduler 13, cuts and versions 3, and the archive about 5. Cuts will take more once books reach the erasure's ten minutes.
- **Packets.** The servers handled 1.7 million a second, or 22 for each edit, of which 4 were writes to laptops. Acknowledgements, pings and the links between 18 servers and 6 stores make the rest.
- **Redialling feeds an overloaded network,** as in the second try.
- **After the zone's loss one edit waited 29 s,** and p99 reached 9 s; the aim is 3 s for all. The partitions had new owners within 5 s. We guess that the slow pongs of the first two minutes had lengthened some laptops' timeouts.
- **The starved store node kept its partitions** for those two minutes.
- **One server's write interval stayed at 39 to 54 ms** from the zone's return until the reconnection. Laptops do not move back to returned servers, so it may truly have been congested.
- **Disks wrote 139 MB/s in all,** for 1.1 GB stored. During the stage each node wrote 15 GB in 100 s, and 9% of its time went to Pebble's sorting of its top level's files.
- **Not shown:** that bytes level off, and that erasure is in time. Both take over 20 minutes. No run has had any roots yet; we expect them only once hidden text closes.

Nor has this load been compared with release 1.1. [A patch](../experiments/books-on-1.1/README.md) makes that possible, and has passed only a trial at a thousandth of the target.
