# A zone's loss on separate machines, at a quarter of the full size

## The question

[At full size](where-the-time-goes.md), the loss of one zone stopped saving in the other two. The door, the laptops' new way of dialling and placement by load have been tried only on one machine,
where a network costs nothing, all nodes pause together, and a silent peer is only a stopped process. Do they hold when the machines are separate, uneven and a few milliseconds apart?

The smallest cluster that can say has two store nodes in each zone, and as many laptops on each server as at full size: 6 store nodes of 4 cores, 12 servers of 3, 12 machines of laptops, and a bucket.

## The answer

**The collapse is gone, and every time is still missed.** This is one run of e8ab1af1, with presence, TLS and an archive in SeaweedFS, by `bench/books-machine.sh`:
`--scale 0.25 --seed 31 --duration 300s --burst-at 50s --fault-at 100s --reconnect-at 210s`. One zone was cut off at 107.5 s, lost its power at 122, and started again at 140.
Other tenants took 64% of one surviving store node. The first table is of four times the size and had no presence, so the comparison is rough.

| | the first table | now | the aim |
| --- | --: | --: | --: |
| saves in the worst 5 s after the loss, of the usual | 0.1% | 72% | |
| takeovers for the loss; those needed | 230 in the run; 32 | 10; 10, all within 1.5 s | |
| takeovers in the whole run | 230 | 21 | |
| after the loss, p99 is under twice its calm value | 37 to 46 s, to under 3 s | about 17 s | 5 |
| after everybody reconnects | 18 s, to under 3 s | about 15 s | 6 |
| after the zone's return | not traced | **p99 up to 4.7 s, for 12 s** | 0.5 s |
| the archive is behind | 65 s | 4.2 s | 5 |

Those times are from all shards' steps of 5 s, and from each second of two shards. The table below waits for the last second in which a machine's p99 is over 1 s, and so
reports 104 and 72 s. That takes in the zone's return, and two machines of laptops that were starved.

| second | 105 | 110 | 115 | 120 | 125 | 130 | 140 | 145 | 150 | 155 | 160 | 210 | 215 | 220 | 225 | 230 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| thousand saves a second | 42 | 30 | 44 | 43 | 48 | 41 | 42 | 33 | 43 | 49 | 42 | 42 | 15 | 64 | 46 | 41 |
| until saved, p99, s | 0.6 | 1.8 | 5.8 | 10.5 | 12.6 | 0.9 | 1.3 | 2.4 | 4.7 | 3.4 | 0.4 | 0.5 | 4.7 | 8.4 | 8.4 | 0.9 |

## What stands in the way

None of these causes has been isolated.

1. **The zone's return is a second storm.** Its stores took eight partitions in 2.7 s, two seconds after they were ready. Its servers had just started, and in the whole run the others invited 54,000 laptops to go elsewhere, where 25,000 would have done.
2. **The last displaced laptops wait in steps of 5 s.** Waits end near 6 s and near 12 s, and thousands of connections expired at each door. So a dial that is not let in costs its laptop the whole 5 s.
3. **Some server held its writes for 250 ms through most of the run.** The mean wait for a write was 26 ms, and the slowest 1% 256. That is the congestion controller, which this commit still had.
4. **The calm cost is six times the limit.** Servers spend 45% of their time writing, 5.2 times for each edit. With presence there are 13 announcements delivered for each edit.
5. **Writing the books took 558 s,** with 29% of the stores' cores idle. See [writing the library](writing-the-library.md).
6. The laptops' machines were themselves late, so 45 ms of a key's 126 lie between laptop and server. A valid run needs more of them.

## The table

The round trip of 3 ms is that of the first table, and was not measured again.

`stetlab load books` at scale 0.25 for 300 s: 75570 laptops, 25000 manuscripts and 64122 edits a second. Machines: 31.

No edit of 19236584 was lost, wrong or doubled.
**The run is invalid:** the load took its steps 78.8 ms late at p99, and may take 5: give it more machines.

### Against the limit

|  | measured | the limit | how the limit was counted |
| --- | --: | --: | --- |
| a key to a co-editor, calm: typical, ms | 91 | 10 | three round trips of 3.00 ms (as given), and a sync of 1ms |
| the slowest 1%, ms | 549 | 20 | twice that |
| cores, calm | 16.8: servers 9.0, stores 7.8 | 2.6 | 40 µs for each of 64867 edits a second (an estimate) |
| written to disks, calm, MB/s | 97 | 10.5 | three copies of 2.41 MB/s of log and 1.08 of files |
| the archive is behind, at most, s | 4.2 | 5 | the promise |
| after the fault at 100 s, saving is normal, s | 104 | 2 | 0.6 s of silence, an election and a handshake (an estimate) |
| after all reconnect at 210 s, saving is normal, s | 72 | 3 | the handshakes (an estimate) |

The laptops made 317081 connections during the run, and partitions were taken over 21 times.

### Phases, by machine of laptops

| seconds until | half | 90% | the last | why the last was last |
| --- | --: | --: | --: | --- |
| the books are written and cut | 551 | 557 | 558 | It was not far behind. |
| after the fault at 100 s, saving is normal | 54 | 101 | 104 | A slower machine: machine 26 had 1.00 times the median's laptops. Its cores were 20% idle and 20% stolen. |
| after all reconnect at 210 s, saving is normal | 18 | 30 | 72 | A slower machine: machine 25 had 1.00 times the median's laptops. Its cores were 6% idle and 44% stolen. |
| at the end, all is saved | 6.0 | 6.3 | 6.7 | It was not far behind. |
| every manuscript is checked | 39 | 57 | 59 | A slower machine: machine 25 had 0.95 times the median's edits in all. Its cores were 1% idle and 20% stolen. |

### What the machines did

| share of the cores | of | cores | computing | sending, and other system calls | on disk | stolen | waiting |
| --- | --- | --: | --: | --: | --: | --: | --: |
| until 90% had written their books | bucket | 4 | 9% | 7% | 0% | 7% | 77% |
| until 90% had written their books | load | 48 | 5% | 10% | 0% | 12% | 73% |
| until 90% had written their books | server | 36 | 3% | 12% | 0% | 12% | 73% |
| until 90% had written their books | store | 24 | 27% | 21% | 5% | 19% | 29% |
| while calm | bucket | 4 | 11% | 6% | 0% | 2% | 80% |
| while calm | load | 48 | 26% | 39% | 0% | 12% | 23% |
| while calm | server | 36 | 18% | 44% | 0% | 11% | 27% |
| while calm | store | 24 | 26% | 28% | 5% | 18% | 22% |

| while calm | half | 90% | the last | which was |
| --- | --: | --: | --: | --- |
| laptops' p99 to a co-editor, ms | 393 | 786 | 811 | machine 25 |
| their steps' lateness at p99, ms | 28.2 | 133 | 182 | machine 25 |
| stolen from a store's machine, % | 9.3 | 64 | 64 | machine 4 |
| a store's cores | 1.4 | 1.7 | 1.7 | machine 0 |
| a store's mean commit, ms | 14.7 | 23.6 | 23.6 | machine 0 |
| a store's cuts under way | 1.3 | 3.2 | 3.2 | machine 0 |
| stolen from a server's machine, % | 8.1 | 20.8 | 32 | machine 10 |
| a server's cores | 0.8 | 0.8 | 0.8 | machine 7 |
| a server's mean wait to write, ms | 21.2 | 53 | 88 | machine 13 |

### A key's wait, by stage

| ms, while calm | mean | typical | the slowest 1% |
| --- | --: | --: | --: |
| the load is late in making it | 5.5 | 0.7 | 79 |
| from the laptop to its server, and later from a server to the co-editor | 45 |  |  |
| to the owner, and later back to a server | 17.7 |  |  |
| waiting for the commit | 13.5 | 11.3 | 64 |
| the commit | 17.7 | 16.0 | 91 |
| waiting for the write | 26.4 | 4.0 | 256 |
| **in all** | 126 | 91 | 549 |
| of which from the server until the owner's answer | 49 | 45 | 256 |

The two rows of trips are what the others leave over, so an error in those can make them negative. The nodes' percentiles are up to 41% too high.
