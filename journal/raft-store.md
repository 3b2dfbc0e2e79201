# A store on etcd's Raft and Pebble

This replaces [the store on JetStream](store.md). The first part was written from the code and the commits, as the work
up to 8a00f21 left no notes. The measurements are all from afterwards.

## The problem

The old store reached into 22 of NATS's private functions and timers, 20 of its fields, and its files. So it could not
take the next patch release. The simulator could not run it, it had no form with five nodes, and it grew only by
stopping. A commit cost a call to the store and then two syncs in a row, and [tuning that](commit-path.md) gained nothing.

## The options

A spike at ef7d407 ran them in turn on machines 3 ms apart, at 80,000 edits/s. It had no recovery, snapshots or guard.

| design | keystroke to co-editor, p50 / p99 in ms, twice |
| --- | --- |
| NATS, as it was | 49 / 83, 44 / 72 |
| NATS, with the owners beside the store's nodes and fewer timers | 44 / 73, 43 / 69 |
| **each owner leads its own Raft group** (8a9b3c2, switched in at 822a198) | 27 / 45, 24 / 37 |

Several appends in flight gained at most 0.3 ms. etcd as a whole [had lost before](choosing-a-store.md), on its size
and on deleted text that stayed in its files. Within the third design, these were chosen by argument, not by building both:

- **A record is its Raft entry,** and stays when the Raft log is truncated. So data is written once, and a leader can
  confirm what its followers have synced before its own disk has.
- **Two lanes,** each with a database and a connection, so that a snapshot never waits in front of a keystroke.
- **The guard kept its floors** ([the old guard](old-disk-guard.md)). The plan had a starting node rejoin under a new Raft
  id. Instead it may take as its floor an entry that a leader commits without it, which needs no change of members.
- **Followers are told when to stand.** The library's timers are random in a way that no seed can replay.
- **The conditional append stayed** as the fence, though Raft's term could have been. The owner's code did not change.

## Losing a node at the peak

80,000 edits/s from 30,000 laptops, through 6 relays, on virtual machines of 4 cores about 3 ms apart. A median of 1% of
their time was stolen, and up to 40% on the worst. Each figure is the longest that any one edit waited to be saved, in
seconds; the limit is 1.5. **The load's own lag was 13 to 16 ms at p99 (227 in run 1), so it calls every run invalid.**
With no fault at all, single seconds had waits of 1.0 to 1.3 s. No run lost, doubled or misread an edit.

| run | commit | power loss | cut off | paused | the node returns | from 3 nodes to 6 |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 22df0be | 2.5 | 3.3 | 2.7 | 3.4, 4.6 | 1.9 |
| 2 | 98c2cfa | 1.53 | 2.2 | 1.1 | 0.7, 1.2, 1.0 | 1.0 |
| 3 | d3ed50e | 1.46, 1.45 | 1.6, 2.0 | 1.3 | 1.3, 1.2, 0.9, 0.7, 1.2 | 0.9 |

About 0.65 s of a stall is the silence before an election. Then comes the takeover, which reads up to 20 MB of log, and
0.2 to 0.5 s while 2,500 laptops open their manuscripts again. What each run showed:

1. Takeovers took 0.9 to 1.4 s, since **all four partitions of the dead node went to one survivor.** The layout was meant
   to prevent that, and with three nodes did not. Reading a log also copied it five times. With both mended (45dfd05), a
   takeover took 0.25 to 0.5 s. My first guess was the 8,300 idle manuscripts in each log; they are a sixth of the work.
2. After a cut, one survivor still won all four, and gave two away at once, so those had two takeovers. I made a new
   leader wait 2 s before it hands over. **That treated the symptom:** in run 3 one node took all four twice more.
3. The cause is that a leader's last entries reach one follower and not the other, in all its groups alike, so only
   that one can win. Now it passes the group to the member whose turn it was, before it takes anything over (b6439a9).
   **That was never measured at the peak,** as the machines' budget ran out.

A shorter silence was not tried, as these hosts pause a machine for 0.5 s often enough. Shorter rounds would halve the
log, but double the writes to files.

**Five nodes** (run between 2 and 3): one lost its power for good (1.1 s), a second was rebooted (1.2 s) and was ready
2 s after its start, and then a third lost its power (1.1 s). Saving went on at 80,000 edits/s throughout.

**A relay** lost its power in run 3: 2.8 s. The five that were left then had waits of 1 to 2 s until the run ended, 20 s
later. They were probably short of capacity, but I did not find out. In `make trials`, at 3,000 edits/s, it is at most 1.0 s.

**A slow disk** was not shown. One node's disk was capped at 1,100 operations a second for 22 s, which should have made
a sync take 8 ms. A probe saw a median of 0.7 ms, a mean of 2.9 and a worst of 66. The median of each second's p99 was
118 ms before, 84 during and 74 after, so any effect was lost in the noise.

## What the simulator found

The first 55,000 seeds after the switch (22df0be) lost nothing and answered nothing wrongly, but six never settled.

| seeds | what happened | mended by |
| --- | --- | --- |
| 12391 | With one replica, a move passes through a group of two. A removed B, and crashed before it had written that down as committed. It then needed B's vote, B's log was longer, and B knew that it might not stand. | A replica without a leader applies what another has applied. |
| store 2118, 7985 | Damage took a group's base. Its entries were then nobody's, so trimmed text stayed for ever. | Entries without a base are damage. |
| 15283; store 10684, 13455 | The simulated operator switched off the only node that a cut-off client had ever heard of. | The test: no system can mend that. It now also fails if a client still depends on a removed node at the end. |

Two more turned up on the way. A leader that had stepped down was ticked again, which ran the library's random timer, so a
few seeds did not replay. And a new field in a node's status crashed every node once the members had changed.

At b6439a9, **100,000 seeds of the whole system on Raft passed** (1,156 simulated hours). Of 100,000 seeds of the store
alone, 15 failed the new check on stranded clients, and no other. Those clients had made their last request before the
last change of nodes, so the test's last reads now wait for that. All 100,000 then passed.
All six planted bugs in the store are caught.

## What the audit and the trials found

- **Two empty disks of three** copied the third in silence, and laptops that were ahead of it took the fallback. Refusing
  to start was the audit's first suggestion, but two damaged nodes must still repair themselves. So a node that sees most
  of a group's disks empty begins a recovery, as `--trust-disk` does (d3ed50e).
- A node took relays' complaints during its own takeover for proof that none could reach it, and led nothing for a minute.
- `make trials` failed: a server that was cut off stalled saving for 3.6 s, against 2. One late message from a server that
  had failed earlier gave a laptop four times the patience for a minute. It now goes by its second slowest pong (d03fcdc).
- With real power cuts, `TestDamageInPowerCut` failed: damage near the end of a write-ahead log was mended as an old disk
  is, but not reported. Reporting it would take a second sync for each write. The test now demands the repair itself.

After those fixes `make trials` passed: the cut-off server stalled saving for 1.0 s. `make chaos` passed its
62 faults at 50fb0ed.

## 100 faults on separate machines

`bench/store-faults.sh` on six machines, of which three to five were members at a time, with two relays and 900 recording
laptops, for 21 minutes. Of 3,863,529 edits, with 37,070 cuts and 39,220 readings checked, **none was lost, wrong,
doubled or refused.** The store was at 50fb0ed for the first 44 faults, and then had the fixes up to d03fcdc.

| fault | times |
| --- | --: |
| one node loses its power | 18 |
| all do | 12 |
| a node returns with an old disk, or an empty one | 17, 4 |
| bits flip in its tables (six repairs followed) | 8 |
| a node is added or removed | 23 |
| a pause; a partition, three of them one way | 9, 9 |

Faults that hit a machine which was no member are not counted. Nor are those of two minutes in which, by my mistake, the
nodes ran builds that could not talk to each other. The run went on through that, and the check covers it.

## The store alone

Three processes on one virtual machine of 4 cores, at 50fb0ed. [The old figures](store.md#measurements) are from a machine of 32.

| | |
| --- | --- |
| `TestMeasure`: appends to partitions | 3,739/s; 3.3, 16 and 29 ms at p50, p99 and p99.9; 0.97 cores and 130 MB a node |
| its files, one sweep later | 332.5 MB for 326.6 MB live |
| `TestManyLogs`: 100,000 logs | 1,011 MB of files for 1,000 MB live; 91 MB of memory; a cold start in 2.4 s; an empty node filled in 8.8 s |
| `TestFaults -trials 6 -sweep 3s -own-disks`: the longest append with the leader killed, destroyed, rolled back or paused | 0.2, 0.3, 0.4 and 0.7 s |
| the same, with the leader cut off, mute, or cut from its peers | 0.55 to 1.2 s in 10 trials of 18, and **2.9 to 18.8 s** in the others |

Nothing was lost in those trials. One such stall, of 11 s, came again on another machine. A follower had fallen behind the
log, which with that sweep is kept for only 0.75 s (75 s by default), and was taking a copy from the leader when that was cut off.
It waited 10 s for the next chunk, and meanwhile the group had no quorum. It now gives a silent node up after 0.5 s.

The long trials were then repeated, at 3100651, on a machine and a disk that other tests shared. Nothing was lost. With the
leader cut off, mute or cut from its peers, 14 trials of 18 stalled under 1.1 s, and the others 1.8 to 3.4 s. One trial with the
leader killed stalled **10.5 s**, where the other five took under 0.2 s. The trial just before it had no fault and stalled 2.8 s,
which points to the shared disk, but that was not proved.

## Its size

Issue 15 asked for no more lines than the old store and its election had. **That is missed.**

| without tests | lines | without comments and blank lines |
| --- | --: | --: |
| at ef7d407: `internal/store`, `server/election.go` | 4,397 | 3,679 |
| now: `internal/store`, `server/ownership.go` | 4,757 | 3,919 |

It also uses `internal/transport` (221 lines), which the relays share. Changing the nodes and balancing them, which the old
store could not do, takes about 500. I found nothing of that size to remove but features. No `go:linkname` is left, and
nothing reads a library's private state; the scrub reads Pebble's tables through its public reader.
