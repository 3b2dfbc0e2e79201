# The last run at full size, which never started

**Release 1.4 has not been measured at full size.** The one try failed while it wrote its library. The largest run is a quarter of the size.

## The questions

1. Sessions now outlive a change of owner, presence is kept at the owner, and cuts borrow idle cores. On separate, uneven machines, are
   [the waits after a zone's loss and a reconnection](a-zone-on-separate-machines.md) shorter, and is the library written fast enough for a run at full size to be afforded?
   The smallest cluster that can say is that entry's: a quarter of the size, on 31 machines.
2. Where does the time of release 1.4 go at full size, beside [the first table](where-the-time-goes.md)? Only the full size can say.
3. After that try had failed: what moved the partitions? And does a real power cut lose anything? The same 31 machines can say.

## At full size

At b36e64a2, on 12 store nodes of 8 cores, 48 servers of 3, 60 machines of laptops and a bucket. After 450 s no shard had a tenth of its manuscripts ready,
and 28 of 60 had begun again, each because a cut had been answered with 503 for five minutes. The budget could no longer cover the run, so it was ended. It had cost 90 core-hours.

| in those 450 s | |
| --- | --- |
| stolen from the store nodes | 38 to 46% of four, 13 to 27% of five, and 3 to 9% of three |
| idle | 21 to 56% |
| takeovers | 302, for 48 partitions. One was for relief |
| groups copied whole to a follower that had fallen too far behind | 176, all on the five most robbed nodes and one more |
| writes of a manuscript's file that timed out | 1,420 |

The stores were waiting, and not computing. One partition changed hands seven times in 32 s. No line of the logs said why, so one was added, for the only silent reason:
a node hands over all that it leads if one write to its disk takes 2 s. In the next run that line came 39 times, in ten bursts, all while the library was written.
**A node whose disk has stalled does not rest,** as a slow one does. Two seconds after the write ends, it takes its partitions back, and stalls again (SD1).
The cure is probably to count it as relieved. That was found too late to be tried on separate machines, so it is not in the release.

Both runs had [blob files](bytes-written.md#the-blob-files-were-taken-out), which probably caused the stalls, and were then taken out. No run on separate machines has shown whether that cures them.

We guessed wrongly that the library would take 400 s, as at a quarter of the size. That figure was from before the blob files, and from quieter hosts.

## At a quarter of the size

Six store nodes of 4 cores in three zones, 12 servers of 3, 12 machines of laptops, and SeaweedFS. All runs had presence, TLS, a burst, a zone's loss and return, and a reconnection of everybody.
Waits after a fault are until the median shard's p99 is under twice its calm value.

| | [e8ab1af1](a-zone-on-separate-machines.md) | 222de055 | dee8d47f, with blob files | the aim |
| --- | --: | --: | --: | --: |
| stolen from the store nodes, while calm | 64% of one | 9% | 26% | |
| the library, s | 558 | 410 | 552 | |
| a key to a co-editor, calm, p50 / p99, ms | | 53 / 1,081 | 89 / 598 | 25 / 50 |
| the same, where the load kept time | | 33 / 287 | 85 / 467 | |
| after the zone's loss, s | 17 | 8 | 6, and again from 10 to 14 | 5 |
| p99 at its return, s | 4.7 | 0.4 | 0.7 | 0.5 |
| after everybody reconnects, s | 15 | 12 | 8 | 6 |
| the archive is behind, at most, s | 4.2 | not measured | 7.7 | 5 |

All three are invalid by the load's rule. In the second, one machine of laptops ran out of memory while it checked, so 8% of the manuscripts went unchecked, and the nodes' figures are missing.
Nothing was lost in the rest. The third had larger machines of laptops, and was checked whole.

**What stands in the way** is the store nodes' machines. In the third run they were 16% idle, and a commit took 40 ms on average, with 25 more of waiting for it.
Stet used 1.3 to 1.6 of each one's four cores. The host took one, and the kernel and the network's tunnel most of the rest. Servers used half a core each, and their waits to write were under 5 ms.
In proportion that is 60 cores for the whole, where the aim is 30.

### Power cuts

After the third run, all six store nodes lost their power at once, five times in 150 s, and started again 2 s later. Four of `bench/confirmed.py` wrote meanwhile.
None of 1,191 imports, 1,190 images and 1,168 versions was lost, and `stet status` passed. That was with the blob files; without them the storage is as in [the earlier cuts](power-cuts.md). No laptops typed then; in the run itself, two nodes lost their power under typing.

## The third run's table

Its "normal" waits for the last second in which any one machine has a p99 over 1 s, which is why it gives far longer times than the table above.

`stetlab load books` at scale 0.25 for 220 s: 75464 laptops, 25000 manuscripts and 65017 edits a second. Machines: 31.

No edit of 14303805 was lost, wrong or doubled.
**The run is invalid:** the load took its steps 39.4 ms late at p99, and may take 5: give it more machines.
The laptops that kept time (4 of 12 shares) waited 85 ms at the median and 467 at p99.

### Against the limit

|  | measured | the limit | how the limit was counted |
| --- | --: | --: | --- |
| a key to a co-editor, calm: typical, ms | 89 | 10 | three round trips of 3.00 ms (as given), and a sync of 1ms |
| the slowest 1%, ms | 598 | 20 | twice that |
| cores, calm | 14.9: servers 6.5, stores 8.4 | 2.7 | 40 µs for each of 66548 edits a second (an estimate) |
| written to disks, calm, MB/s, by the stores' processes | 65 | 11.1 | three copies of 2.41 MB/s of log and 1.30 of files |
| the same, by their machines' devices | 92 | 11.1 | the same |
| the archive is behind, at most, s | 7.7 | 5 | the promise |
| after the fault at 80 s, saving is normal, s | 84 | 2 | 0.6 s of silence, an election and a handshake (an estimate) |
| after all reconnect at 170 s, saving is normal, s | 33 | 3 | the handshakes (an estimate) |

The laptops made 208959 connections during the run, and partitions were taken over 34 times.

### Phases, by machine of laptops

| seconds until | half | 90% | the last | why the last was last |
| --- | --: | --: | --: | --- |
| the books are written and cut | 540 | 551 | 552 | It was not far behind. |
| after the fault at 80 s, saving is normal | 39 | 74 | 84 | A slower machine: m28 had 0.99 times the median's laptops. Its cores were 30% idle and 34% stolen. |
| after all reconnect at 170 s, saving is normal | 8 | 8 | 33 | A slower machine: m22 had 1.01 times the median's laptops. Its cores were 31% idle and 37% stolen. |
| at the end, all is saved | 5.6 | 8.4 | 8.4 | Waiting for the cluster: m19 had 1.02 times the median's edits. Its cores were 36% idle and 7% stolen. |
| every manuscript is checked | 24.1 | 30 | 41 | A busy machine: m24 had 1.14 times the median's edits in all. Its cores were 3% idle and 4% stolen. |

### What the machines did

| share of the cores | of | cores | computing | sending, and other system calls | on disk | stolen | waiting |
| --- | --- | --: | --: | --: | --: | --: | --: |
| until 90% had written their books | bucket | 4 | 10% | 8% | 0% | 12% | 70% |
| until 90% had written their books | load | 73 | 4% | 8% | 1% | 12% | 75% |
| until 90% had written their books | server | 36 | 4% | 13% | 0% | 11% | 72% |
| until 90% had written their books | store | 24 | 33% | 23% | 6% | 18% | 19% |
| while calm | bucket | 4 | 13% | 9% | 0% | 15% | 62% |
| while calm | load | 72 | 15% | 25% | 0% | 22% | 38% |
| while calm | server | 36 | 13% | 36% | 0% | 12% | 39% |
| while calm | store | 24 | 26% | 27% | 5% | 26% | 16% |

| while calm | half | 90% | the last | which was |
| --- | --: | --: | --: | --- |
| laptops' p99 to a co-editor, ms | 508 | 696 | 1016 | m20 |
| their steps' lateness at p99, ms | 11.5 | 76 | 104 | m28 |
| stolen from a store's machine, % | 24.5 | 36 | 36 | m2 |
| a store's cores | 1.3 | 1.6 | 1.6 | m5 |
| a store's mean commit, ms | 38 | 56 | 56 | m2 |
| a store's cuts under way | 2.8 | 3.7 | 3.7 | m2 |
| stolen from a server's machine, % | 12.7 | 16.2 | 17.5 | m14 |
| a server's cores | 0.5 | 0.6 | 0.7 | m11 |
| a server's mean wait to write, ms | 1.2 | 4.1 | 4.7 | m7 |

### A key's wait, by stage

| ms, while calm | mean | typical | the slowest 1% |
| --- | --: | --: | --: |
| the load is late in making it | 2.4 | 0.4 | 39 |
| from the laptop to its server, and later from a server to the co-editor | 31 |  |  |
| to the owner, and later back to a server | 22.8 |  |  |
| waiting for the commit | 25.1 | 22.6 | 128 |
| the commit | 40 | 32 | 181 |
| waiting for the write | 1.7 | 0.7 | 16.0 |
| **in all** | 123 | 89 | 598 |
| of which from the server until the owner's answer | 88 | 91 | 362 |

The two rows of trips are what the others leave over, so an error in those can make them negative. The nodes' percentiles are up to 41% too high.
