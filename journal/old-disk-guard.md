# The old-disk guard

> **Replaced.** This guard was built around NATS. [The Raft store](raft-store.md) keeps its rule for a cold start, and adds a second way in.

## The problem

Raft assumes that a node remembers what it has synced. One that returns with an old or empty disk has forgotten entries
that it acknowledged, and votes that it gave. In [the comparison of stores](choosing-a-store.md), a node B with an old
disk and a node C that had been cut off elected each other, and lost 100 confirmed writes of 100.

## The options

Only the first (as a prototype) and the last were built.

1. **Witnessed counters** (`experiments/store-spike/guard_nats.go`). Each node counts up on its disk, and its peers
   remember the count. It misses a rollback shorter than the 200 ms it takes to be witnessed, and any made while cut
   off. Both holes come from trying to *detect* an old disk.
2. **Stay off until the other two have committed without me.** No holes while the other two run. But after a power
   loss of all three nobody may start; and if only the node with the longest log starts, it has no quorum.
3. **Copy the longest Raft log at a cold start.** That means writing NATS's private files, and a node would give up its
   own log for a snapshot whose data only one other node may have.
4. **Floors**, below. Every start is treated as one with a bad disk, and the cost of that is made small. It is one
   rule for warm and cold starts, and takes two round trips.

The step from 2 to 4 was seeing that a forgetful vote does harm only if there is a candidate who lacks something. NATS
gives no way to filter votes, but it has observers, who never stand.

## The rule

Before its engine runs, a starting node X does this for every Raft group:

1. It asks both peers where their logs end. A peer whose engine is off reads that from its files.
2. It sends both answers to both peers. Each of the three is an observer until its own log is at least as up to date,
   in Raft's order, as the others' were. The peers reply with their terms, read after they have become observers.
3. Unless its own term is higher, X takes the highest of those terms, with its vote in it spent.

## Why it is safe

Assume that the two peers' disks have lost nothing that matters. X's may have lost anything.

- **Entries.** An entry committed with X's help was on a second node before X stopped: a leader writes before it sends,
  and counts a follower only after the follower has written. That includes entries whose acknowledgement from X is
  still in flight. So the better of the two answers covers every such entry, and any log at least as up to date contains
  them all. Only a node with such a log may stand. Entries committed without X are on both peers, and Raft's own vote
  check covers those. A peer that restarts forgets its floor, but then takes the three steps itself.
- **Votes.** A candidate writes its term before asking for votes, so every vote that X gave to a peer was in a term no
  higher than the replies show. X votes in none of those again. That also defeats a peer with a short log that was
  already a candidate when it became an observer. Votes for X's earlier life go to an inbox that no longer exists.
- **Deposed leaders.** X's term is at least that of any election that it took part in, so it acknowledges no older leader.
- **Reads.** X answers only after a message sent since the request has been committed and has reached its own index.

No step uses a clock. There is no window between a group's start and its becoming an observer, because the engine
starts in NATS's lame-duck mode, and leaves it only when every group with a floor exists.

X does vote before it has caught up, but only for candidates who have everything.

**It is live**, because the node with the best log has no floor above it. If that log gets shorter (it was an
uncommitted tail, on a disk since found damaged), the waiting nodes ask again and lower their floors. A node known to be
damaged will never lead, so it reports no log.

## What it costs

A node that restarts while another is unreachable stays out. No rule can avoid that: to B and C, an honest restart and
the loss above look the same. `--trust-disk` is the operator's way to say which it is.

## The evidence

`TestOldDisk` runs the sequence from the comparison with real processes, with an old disk and with an empty one. Its
rollback is made while C is cut off, and spans only the writes themselves. It then goes further: A comes back and answers
the guard, but its Raft traffic is dropped, so that B runs and could elect C; and then the same after B and C restart.
Nothing is confirmed or read until A is reachable, and then all 200 records are on every node.

Two controls show that the test bites. With `--trust-disk` on B the writes are lost (`TestTrustDisk`). With the floors
switched off by hand in `guard.release`, the old-disk case confirmed a write over the lost ones. No test isolates step 3:
it rests on the argument.

## A node that hangs on damage

The eighth audit flipped bits under a running node, which hung and took 38 GB in three minutes. NATS believes a record's sequence number
before it checks the hash, and notes every number up to it as deleted, holding its locks. Our own repair waits for those locks, so it
never began. The node now exits if its engine stalls for 5 s and its disk has a bad record (23d0ad1). In the test that takes about 7 s and
1.6 GB, and a restart repairs it. Exiting on any stall was not built, as it would end a node that is only slow. The audit's own damaged
disk could not be tried with its peers, so the repair is shown only by `TestANodeThatHangsExitsAndIsRepaired`.
