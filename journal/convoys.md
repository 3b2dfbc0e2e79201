# Convoys, and 24 partitions

Three founders got 12 partitions, so a cluster could not grow past 12 nodes without a restore. More were dear: each commit is a Raft
entry, with its own messages. Groups were meant to share writes and syncs, but did so only by luck. The first partition to reach the node
started a write to each peer and a sync, and the others straggled after it.

In a store node's profile at 24,000 edits/s with 24 partitions, syncing and writing Pebble's log took 12%, the rest of a write 8%,
Raft and the store's logic 14%, sockets 13% and the scheduler 5%. Per beat, the floor is one message each way for each follower, and three syncs. That is what three partitions cost.

## What was tried

`BenchmarkGroupCommit` in `datanode` has one of three nodes append 3 kB, divided among its partitions, over TLS and with real syncs. These are ms of
processor for all three nodes, in three runs taken in turn. The virtual machine was busy, and each beat starts with cold caches, so only the ratios mean much.

| partitions | 3 | 12 | 24 |
| --- | --- | --- | --- |
| neither | 1.6, 1.4, 1.8 | 3.0, 2.9, 3.3 | 4.0, 4.6, 4.6 |
| no separate news of a commit | 1.9, 1.9, 1.8 | 3.6, 3.8, 3.5 | 4.3, 4.6, 4.0 |
| convoys | 2.7, 2.1, 1.7 | 3.4, 2.7, 2.6 | 3.7, 2.8, 3.0 |
| **both** | 1.5, 1.9, 2.1 | 1.9, 2.2, 2.2 | 2.2, 3.2, 2.6 |

With 24 partitions a beat took 1.9 to 2.4 ms with neither, and 1.3 to 1.9 with both.

- **A convoy** has a seat for each partition that commits at a beat, and leaves when the last is taken, as one message to the node. Nothing waits
  on a timer, unless a partition is over 1 ms late.
- **News of a commit** was half of Raft's messages. It now waits for the group's next message, and is dropped if that is an append. I expected a gain
  from that alone, and **measured none.** Beside convoys it seems to give a sixth, though the ranges overlap.

Not built:

| | why not |
| --- | --- |
| One call that appends to many logs | One group without a quorum would hold up the others, and one goroutine would order all of a node's edits. |
| A short wait before each write | It is paid at light load too. |
| The leader leaves its own sync until its next one as a follower | A third fewer syncs, but each commit then waits for the slower follower. |
| Not storing the commit index with each entry | Under 2% of a node's time, and a start uses it to notice missing entries. |

## The default

So **24 partitions now cost the store less than 12 did, but about a quarter more than 12 do.** What is left is a flat profile of the library's
work for each entry. Under the whole load, at 20,000 edits/s, the stores took 93 µs for each edit with 24 partitions, 91 with 12, and 97 with 24 and no convoys.
The build before took 94 and 106. The noise is larger than those differences, so they show neither a gain nor a loss.

| three nodes with an archive | before, 12 | now, 12 | now, 24 |
| --- | --: | --: | --: |
| cores when idle | 0.11 | 0.10 | 0.13 |
| seconds for `stet cluster` to start | 1.7 | 1.7 | 2.2 |

The archive's requests follow the busy partitions, [about four a second each](archive.md), so expect twice as many. That is why the default is not 48.
One machine keeps 4.

Founders compute their first layout from their flags, so a new default would have made every existing store refuse its own disk. Without
`--partitions`, a node now takes the number from its disk. That was not enough: a founder whose disk is replaced has none, and would be refused for good.
So while it has written nothing, it takes the number of the first founder with data that calls it.
