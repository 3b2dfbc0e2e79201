# Fewer packets and wake-ups, and what is left

At full size, servers set the tail, and a machine's network filled at about 220,000 packets a second.

Unless stated, the runs here had five cores of a machine whose load average was 50 to 250. **None was valid by the load's own rule.** A starved cluster batches more and so costs less,
which hides gains and invents others. Only runs in which the load was about equally late are compared. None lost or misread an edit. Packets are those of loopback, in a network namespace of its own.

## What each change gains

### A cluster's load decides the waits

Each process went by its own rate, so a hundred thin servers batched nothing. Nor did the four of `make bench` batch their reads.
Now a process also multiplies its rate by the number of its kind. Servers know that from each other's announcements, and a store node from its share of the partitions.
Having owners send servers their pace would have needed a frame, and would not have helped thin store nodes. A wait in which no second item would come is skipped.

A slice of a large cluster: four servers and three store nodes at 4,000 edits a second, built to count themselves 50 times and to see spare cores. Two runs of each, in turn.

| | cores: servers + stores | writes for each edit | packets for each edit | p50, ms |
| --- | --- | --- | --- | --- |
| by its own rate | 0.92 + 1.35, 0.95 + 1.45 | 7.6, 7.9 | 19.2, 19.6 | 12.5, 9.5 |
| **by the cluster's** | 0.73 + 1.00, 0.79 + 1.10 | 4.9, 5.1 | 13.5, 13.9 | 18.4, 15.0 |
| and reads every 4 ms in place of 2 | 0.72 + 1.06; the second was starved | 5.0 | 13.6 | 16.6 |

That is 22% of the cores and 29% of the packets, for about 6 ms. Rounds of 4 ms gained nothing that could be seen, and were not kept.
The sweep of held receipts now wakes 100 times a second and not 500; that was not measured alone.

### A receipt is no reason to ping

After news, a laptop pings within 0.7 s, and then every 2 s for a minute. Its own receipts and co-editors' cursors no longer count as news.
At 2,500 edits a second from 3,000 laptops, that saved 0.3 writes and 0.5 packets for each edit (27.8 to 27.3; one run of each, so about the noise).
One who types alone and stops now finds a dead server as an idle laptop does, or at the next key.

### Only a lost packet is congestion

At full size, servers had held their writes for 250 ms on a network that resent 0.03% of its segments. Since then that takes both slow round trips and resends.
But a busy machine causes both: when an acknowledgement is late, TCP sends the last packet again. Under load here, the open sockets had resent 7,449 packets, and **7,444 had come back as duplicates.**
So a server now subtracts the duplicates that the kernel reports, and the resends that are still on their way. A real loss counts a round trip later than it did.
The effect on the tail has not been measured, since that takes separate machines.

### A large audience rests between commits

Each commit costs a write to every follower, so with many writers the servers wrote without pause. A manuscript of 500 laptops or more now waits 10 µs for each, up to 96 ms, before its next commit.
Pacing the writes at the servers would have left them a delivery for each commit and reader, and each reader a MAC for each commit.

`bench/overload/crowd.py 100 6000`, as it then was, with one core for each of three servers. The load's one core was full in both.

| | servers' cores | kB a second to each reader | the crowd, p50 / p99, ms | neighbours, p50 / p99 |
| --- | --: | --: | --- | --- |
| before | 2.79 | 6.6 | 75 / 165 | 98 / 234 |
| after | 1.34 | 4.7 | 63 / 127 | 53 / 139 |

**Those waits flatter both.** The readers that timed the edits had come first, and so were written to first. They are now spread through the audience.
With that, with presence, and with 10,000 readers on three servers that share two cores, the crowd waited 127 / 234 and 116 / 255 ms in two runs. The servers took 1.5 cores.
The neighbours' median went from 8 ms to 34 and 22.

### Together, with presence at the owner

`bench/books.sh --scale 0.015` for 30 s, with two servers, in turn. Only the first pair is fair: in the second, the newer was more starved.

| | cores: servers + stores | µs, packets and kB for each edit | p50 / p99, ms | the load's lag at p99 |
| --- | --- | --- | --- | --: |
| before (476850d3) | 1.15 + 1.46 | 690, 27.1, 9.8 | 16 / 70 | 18 |
| after | 0.96 + 1.52 | 656, 24.6, 3.2 | 19 / 95 | 18 |
| before | 1.12 + 1.48 | 687, 25.2, 9.6 | 29 / 97 | 29 |
| after | 0.74 + 1.27 | 532, 18.2, 2.7 | 36 / 184 | 40 |

So servers saved a sixth, and the whole only 5%. **The waits were longer in both pairs;** whether the machine or the changes did that is not known.
At this scale the stores' cost for each beat and the one crowd's writes outweigh all else, and the cluster's load is too low to lengthen any wait.

## The profile

At 12,000 edits a second with presence: 80 + 113 µs and 10.7 packets for each edit, of which 4.2 are writes to laptops.

| servers | % | stores | % |
| --- | --: | --- | --: |
| writing to laptops; of which `sendto`, with the laptop's end of loopback | 61; 55 | Raft's messages, from the socket to the queue | 14 |
| links, and delivering | 16 | Pebble's log and syncs; its tables in memory | 11; 8 |
| reading from laptops | 12 | ordering and hashing; delivering | 13; 5 |
| the scheduler | 5 | files and cuts | 16 |
| | | other reads and writes between nodes; the scheduler | 12; 7 |

**There is no top item left that code can remove.** Raft's messages already share one write for each peer and beat, and news of a commit already waits for the next append.
Growing the stacks of commits' goroutines takes 2 to 4% of a store node, and was left.

### On separate machines

A run at a quarter of the full size (222de055, with the four changes above) was profiled while calm. A server's process took 0.5 of its three cores, but its machine was 52% busy, and 38% in the kernel.
So most of a server's cost there lies outside the process, probably in the virtual network's handling of each packet. Within it, writing took 45%, links 21% and reading 18%.
Each second's p99 was 140 to 250 ms. Other tenants took 14% of the servers' cores, and 43% of one. The run has no times by stage, so **that tail is not explained.**

Fewer packets would take one of these, none of which was built. Crowds of 300 get about 30% of all writes (an estimate), and resting them for 24 ms would halve that, for 12 ms at p99.
A heartbeat from the server would take two packets where a ping takes three.

### Why `make bench` seemed a tenth dearer

It [had taken](where-the-time-goes.md) 5.1 to 5.8 cores at dd555f8b, and 5.7 to 6.0 at 6d540094 on a busier host. At a fifth of its size, one run of each gave 1.93 cores for the older and 1.80 for 476850d3.
Functions that were only renamed aside, none had grown by more than about two points of a store node or four of a server, whose samples are that uncertain. So the rise did not recur, and no cause was found in the code.

## What stands in the way

| aim | reached | in the way |
| --- | --- | --- |
| Half of the baseline's cores at a tenth of the size | Missed as far as is known. That size was not run, and at 0.015 these changes left 0.95. Presence was a fifth of the baseline's cores. | Over half of a server's time is the kernel's, in writes that co-editors must get. A store node pays for a round of Raft in each partition at each beat: three take a core at 4,000 edits a second. |
| `make bench` at 0.8 of release 1.1's cores | Not measured here. It has no presence, so only the waits can help it. | The same. Longer waits would save cores, but the aim also forbids a longer p99. |
| Three times Hocuspocus's edits for each core | Not run: its limit is a p99 of 50 ms, which this machine missed at any load. | Stet syncs each beat on three nodes that share those two cores, and the peer syncs nothing. |
| No lone receipts, and pings only after long silence | Receipts that leave alone are still 6% of a server's time. | "Saved" must show within 150 ms. A watcher must find a dead server within 2.6 s for a minute after news, which takes a ping every 2 s. |
| 30,000 readers within 250 ms at p99 | 10,000 readers at about that, on two cores of servers. | A write costs about 13 µs here, so 30,000 readers take four cores at the longest rest, and as many for the load. |
