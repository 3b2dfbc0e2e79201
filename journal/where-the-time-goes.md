# Where the time goes

[`stetlab load table`](../bench/books.md#where-the-time-goes) makes these tables. The first was put together by hand, before there was one.

## The first run at full size

One run of `stetlab load books --scale 1 --duration 330s --seed 6` at c815019e: 302,064 laptops, 100,000 manuscripts and 255,000 edits a second, with TLS
and an archive in SeaweedFS. There was a burst at 60 s, one zone was silent and then without power from 121 to 150 s, and everybody reconnected at 240 s.

It took 12 store nodes of 8 cores, 48 servers of 3, and 48 machines of 4 for the laptops: virtual EPYCs, 3.2 ms apart at the median and 6.2 at the 90th percentile.

**No edit of 84 million was lost, wrong or doubled. Every time was missed.** By the load's own rule the run is invalid, as its steps were 53 ms late at p99.
Other tenants took 15% of all cores, and over half of one store node. But the one machine of laptops that kept time (2.6 ms) also waited 74 ms at the median and 598 at p99.

### Against the limit

| | measured | the limit | how the limit was counted |
| --- | --: | --: | --- |
| a key to a co-editor, calm: typical | 99 ms (74 to 90 before any fault) | 11 ms | three round trips and a sync |
| the slowest 1% | 1,245 ms (about 450 before any fault) | about 20 ms | the same, at 6.2 ms a trip |
| cores, calm | 52: servers 25.6, stores 26.4 | 10 to 12 | 40 to 46 µs an edit (an estimate: 3.45 writes to laptops at 7 µs each, 0.66 reads, 10 µs to check it and 5 to commit it) |
| written to disks | 332 MB/s | 39 MB/s | three copies of 8.7 MB/s of log and 4.3 of files |
| a zone is lost: until saving is back to normal | 37 to 46 s | under 2 s | 0.6 s of silence, an election, and 100,000 handshakes on 32 servers |
| connections made for that | 922,000 | 100,000 | one for each laptop of the zone |
| everybody reconnects | 18 s, and 1,015,000 connections | about 3 s, and 300,000 | at the 78,000 a second that 32 servers accepted |

### Phases, by machine of laptops

| seconds until | half | 90% | the last | why the last were last |
| --- | --: | --: | --: | --- |
| the books are written and cut | 711 | 842 | 844; 7 of 48 gave up | One starved store node. It kept taking partitions back, 134 times in all. Requests for cuts timed out for five minutes. |
| after the zone's loss, half of the usual saves | 14 | 14 | 15 | **Nobody was saved,** though the lost partitions had owners within 1 s. |
| after the zone's loss, p99 under 3 s | 37 | 42 | 46 | Some laptops waited until the zone was back. |
| after the reconnection, p99 under 3 s | 17 | 18 | 19 | Handshakes, most of them repeated. |
| at the end, all is saved | 11 | 14 | 15 | Not traced. Partitions were still changing hands. |

The seven machines that gave up wrote their books again under other names, so the store also held their first, unfinished ones.

### What the machines did, from 6 to 58 s

| share of cores | Stet | network tunnel, kernel and the rest | waiting for disk | taken by other tenants | idle |
| --- | --: | --: | --: | --: | --: |
| store nodes | 28% | 17% | 5% | 16% | 32% |
| servers | 18% | 39% | 0 | 14% | 29% |

| | half | 90% | the last |
| --- | --: | --: | --: |
| a store node's mean commit, ms | 11.6 | 27 | 74 (4.6 of its 8 cores were taken) |
| a server's mean interval between writes to a busy laptop, ms | 8 | 162 | 250 |

Of all commits, 79% took under 16 ms, and 99.3% under 64. A node committed each of its partitions only 59 times a second.

| store nodes' processor time | % | servers' | % |
| --- | --: | --- | --: |
| ordering, committing and delivering | 19 | writing to laptops, 3.4 times for each edit | 42 |
| links and Raft's messages | 18 | reading from laptops | 17 |
| cuts and versions | 10 | links | 16 |
| reading Pebble, which has no working block cache | 9 | the scheduler | 9 |
| the scheduler; the collector | 8; 6 | new handshakes | 2 |

The kernel counted 24 TCP segments for each edit at the servers. That probably counts the tunnel's own as well, since loopback has about 11.
**The load sent no presence,** so real editors [would cost more](presence-in-the-load.md).

### What stands in the way

**The machines were mostly not busy. Stet's own reactions to trouble made the waits.** Causes that are marked "likely" fit the counters, but were not isolated.

1. **One zone's loss stopped the other two.** Its 100,000 laptops dialled the 32 healthy servers, which then accepted up to 78,000 connections a second and no longer
   answered `/metrics` within a second. From 125 to 130 s the cluster saved 313 edits a second. Likely: handshakes starve the laptops that are connected, which give up after 600 ms and dial too.
   One machine shows the same ([bench/overload](../bench/overload/README.md)), and there admission by lateness cured it.
2. **Healthy store nodes then stepped aside.** Six of eight logged "no relay can reach this node" within 70 ms of each other. So two nodes led half of all partitions,
   and when the zone returned, its four nodes took 43 of the 48.
3. **Ownership never settled.** There were 230 takeovers, where 32 were needed, and they went on to the end. Each such stretch has a p99 of 1 to 5 s.
   Yet in the first two minutes, the node whose commits took 74 ms kept its partitions.
4. **Servers slowed their own writes.** On 17 of 48, `socket/congestion.go` held the interval above 40 ms on average, and on two near 250. Resent segments were 0.03% of all.
   Likely: it takes a pause of its machine, or of a peer, for a full network. Laptops did not leave those servers.
5. **Laptops do not spread again.** Eighty seconds after the zone's return, its servers had about 1,100 laptops each, and the others up to 15,600.
6. **The archive fell behind:** by 19 s with no fault, and by 65 s after the zone's loss. The promise is 5 s. The bucket's machine was mostly idle.
7. **Cuts queue though cores are idle.** In calm time 39 cuts were under way at once, on under 3 cores of work. Half took over 128 ms, and 2% over a second.
8. **Writing the library is slow,** at 176 cuts a second with two fifths of the stores' cores idle. So each run spends 14 minutes before it starts. See [writing the library](writing-the-library.md).
9. With 300,000 laptops connected and nobody typing, the cluster used 11 cores and wrote 77 MB/s. A seventh of the books were being written then, so that is an upper bound.

**Not shown:** that bytes level off, and that erasure is in time. Both need over 20 minutes.

## How a key's stages are measured

Machines' clocks differ by more than a stage takes, so each wait is timed on one clock, and trips are what nested waits leave over.
The price is that a trip is known only together with its trip back, and only as a mean.

- **Wrong at first:** a server stopped a push's clock at the next entries for its channel. On a starved machine those were often an earlier push's, so long waits looked short,
  and the trips to the owner came to -100 ms. Now it looks in the entries for the push's last stamp, for one push in 32.
- **Not chosen:** pings to the owner would time that trip directly, but a pong also tells a relay that its owner lives, so measuring would have changed failover.
- What the samples cost was not measured by itself.

## One machine, at scale 0.02

`RESULTS=out bench/books.sh --scale 0.02 --seed 21 --duration 6s` at ddeafeeb, with presence, on 32 virtual EPYC cores that ran nothing else. Three runs, all valid, of 5,700 edits a second.

| | the first run | all three | the limit |
| --- | --: | --: | --: |
| cores | 6.8: servers 3.3, stores 3.5 | 6.6 to 6.8 | 0.2 |
| written to disks, MB/s | 58 | 46 to 58 | 1.0 |

| share of the 32 cores, the load's included | computing | sending, and other system calls | on disk | stolen | waiting |
| --- | --: | --: | --: | --: | --: |
| until the books were written | 17% | 9% | 2% | 0% | 72% |
| while calm | 19% | 24% | 2% | 0% | 55% |

| a key's wait, ms | mean | typical | the slowest 1% | the mean in all three |
| --- | --: | --: | --: | --: |
| the load is late in making it | 0.3 | 0.1 | 1.7 | 0.2 to 0.3 |
| from the laptop to its server, and later from a server to the co-editor | 1.2 | | | 1.1 to 1.2 |
| to the owner, and later back to a server | 0.5 | | | 0.5 |
| waiting for the commit | 0.8 | 0.7 | 4.0 | 0.8 |
| the commit | 1.6 | 2 | 5.7 | 1.6 |
| waiting for the write | 2.6 | 2.8 | 8.0 | 2.6 |
| **in all** | 7.0 | 6 | 14.3 | 6.8 to 7.0 |

The wait for the write is the longest stage even at this load. So small a run batches little, which is why it is 30 times its limit in cores.

## One machine, at scale 0.1, after the first changes for overload

`make bench-books SCALE=0.1` at 6d540094, once, on 32 virtual EPYC cores that ran nothing else: 30,192 laptops with presence, and 26,984 edits a second. No edit of 2.4 million was lost, wrong or doubled.
**The run is invalid,** as its steps were 5.8 ms late at p99. Nothing has yet been done for the cost of an edit, and it is about [the baseline's](presence-in-the-load.md).

| | measured | the limit | how the limit was counted |
| --- | --: | --: | --- |
| a key to a co-editor, calm: typical; the slowest 1%, ms | 17.7; 54 | 1.4; 2.7 | three round trips of 0.12 ms and a sync of 1 ms; twice that |
| cores, calm | 9.5: servers 5.7, stores 3.8 | 1.1 | 40 µs for each edit (an estimate) |
| written to disks, calm, MB/s | 53 | 5.4 | three copies of 1.05 MB/s of log and 0.74 of files |
| the archive is behind, at most, s | 1.2 | 5 | the promise |
| after all reconnect, saving is normal, s | 8, with no takeover | 3 | the handshakes (an estimate) |

| seconds until | half | 90% | the last | why the last was last |
| --- | --: | --: | --: | --- |
| the books are written and cut | 166 | 167 | 167 | It was not far behind. |
| at the end, all is saved | 0.6 | 0.8 | 0.8 | It was not far behind. |
| every manuscript is checked | 19.5 | 22.7 | 22.7 | It had 1.69 times the median's edits. |

| share of the cores, the load's included | computing | sending, and other system calls | on disk | stolen | waiting |
| --- | --: | --: | --: | --: | --: |
| until 90% had written their books | 21% | 8% | 3% | 0% | 67% |
| while calm | 40% | 39% | 1% | 0% | 20% |

| a key's wait, ms | mean | typical | the slowest 1% |
| --- | --: | --: | --: |
| the load is late in making it | 0.6 | 0.1 | 5.8 |
| from the laptop to its server, and later from a server to the co-editor | 3.8 | | |
| to the owner, and later back to a server | 2.2 | | |
| waiting for the commit | 5.6 | 5.7 | 22.6 |
| the commit | 3.9 | 4.0 | 16.0 |
| waiting for the write | 3.5 | 2.8 | 22.6 |

**`make bench` has become about a tenth dearer.** These ran in turn, all valid and with nothing lost or wrong. Which change did it is not known, and the host was busier in the newer commit's runs.

| | cores | p50 / p99, ms |
| --- | --- | --- |
| the baseline, dd555f8b | 5.10, 5.76, 5.36 | 22 / 39, 23 / 64, 21 / 37 |
| 6d540094 | 5.67, 5.95, 5.92 | 22 / 40, 23 / 44, 23 / 44 |
