# Who leads

## The problem

At full size one zone's loss caused 230 takeovers where 32 were needed. Six healthy nodes stepped aside within 70 ms, because servers that were
themselves late complained of them, and the returning zone then took 43 of 48 partitions. Yet a node with over half of its cores stolen, whose commits took 74 ms
against the others' 12, kept its partitions for two minutes. Later such a node took them back 134 times.

One machine showed the causes. A node whose round trips were over 75 ms, and thrice its peers', gave **everything** away. Its successors turned slow, it looked well
without any work, and after ten seconds it took everything back. A hot node did that 13 times in 45 s, and an even overload caused 58 takeovers.

## The options

| option | |
| --- | --- |
| Lengthen the timers | It cut 58 takeovers to 8, which proved the cause. But a dead node is then found later. |
| The steward moves one leader every 10 s, and logs it in the layout | Eight partitions would take 80 s, the steward may be the starved node, and every move would be a layout for all servers to fetch. |
| The slow node pushes partitions | Several can push to one node at once. On a return they all do, as they all see it in the same tick. |
| **A node with room asks for one partition** | It knows its own room best, and as a replica it knows each partition's load. Each end does one at a time. Nothing is stored. |

A node is slow only in comparison with its peers, so an even overload makes nobody slow. Load is the bytes a second in a partition's log.

**Commit time alone does not say whose fault it is.** A commit waits for the followers' disks whoever leads, and a node that leads nothing has no commits. So lateness
assigns the blame, and a slow commit only lowers the lateness that counts, from 25 ms to a tenth of the commit.

## What the simulator showed

It can now charge for processor time. These were all wrong in my first rule.

| story | what happened | the rule now |
| --- | --- | --- |
| A node gets 1.8 cores of work for its one | Nothing moved. Senders wait for answers, so it was out of cores and only 22 ms late. | 5 ms counts, if it has no idle core and a peer has. |
| One partition is too much for any node | It went round the three, 7 and 10 times in 40 s. Its bytes made it look cheaper than it was. | What has been moved once stays for five minutes, and its neighbours leave. |
| Half of a node's cores are taken | It gave four partitions where two would do, since its backlog outlasted each step. Then it took two back. | A step waits for the backlog, and is skipped while the lateness falls. Nothing returns to a node that still has fewer cores. |
| Its cores come back | Two leaders granted its asks within 60 ms, as it turned from one to the other. | 300 ms lie between asks. |
| A node gets an eighth of its core | Nothing moved. Its heartbeats were so rare that its followers thought themselves behind, and its measures were smoothed by ticks, which were 1.5 s apart. | The leader judges who keeps up. Measures follow the clock, and a grant need not wait for a tick. |
| All three are overloaded | One seed in four moved a partition, at 81 ms against the peers' 23 and 52. | The usual lateness of two peers is their geometric mean, and not the lower. |
| Every node is paused for a second | One pause counted as a second of slowness. | That second starts at the first late sample. |

I had guessed that a rest which doubles at each relapse would be enough against flapping. That only makes the flaps rarer. What ends them is evidence
of room, which is idle cores. The doubling remains for what cores do not show.

## Elections under overload

With the new rule, the even overload on real processes still had 24 takeovers. Only four were for relief. The rest were elections: a node with a sixth of a core
stalled for up to 1.5 s, and either its followers stood, or it missed both of them and stepped down, only to win again.

Ticks already left out the time for which a *listener* was late. But a late *speaker* is silent, and I had made that worse: a tick now waits behind all other work, so that
it measures lateness, and a connection's writer then yielded once more.

| option | |
| --- | --- |
| An owner carries on if the same node wins again | The conditional append makes that safe. But a takeover is also where an owner learns that most of the store has restarted. |
| **A timer that takes no lock says "busy" while a tick is overdue** | Go runs timers ahead of its queue. A dead, paused or cut-off node says nothing, so it is found as soon as before. |

The price is that a process whose store is stuck, but whose timers run, was replaced after 2.3 s and not 0.6, [until a probe told the two apart](a-deaf-leader.md). A writer also stops yielding for 5 s once that has taken 25 ms.

## Complaints

An owner still gives everything up after 400 ms of complaints with nothing from any relay. But those are now 400 ms of listening, and it gives nothing to a node
that relays complain of too. The minute for which it stays aside begins only once it has handed something over.
I rejected a vote, by which nobody steps aside while most nodes are complained of: if relays really reach only one node of three, that one should lead.

## A lost zone

A partition passes to its second home. Those alternated for each leader, with no thought of zones. They are now chosen by augmenting paths, which copies nothing.
This is what one survivor inherits, with four partitions for each node, and the founders listed zone by zone:

| nodes, replicas | fair | before | now |
| --- | --: | --: | --: |
| 6, 3 | 2 | 0 to 4 | 2 |
| 12, 3 | 2 | 0 to 5 | 0 to 3 |
| 12, 5 | 2 | 0 to 7 | 2 |
| 24, 3 | 2 | 0 to 6 | 0 to 3 |

With the zones listed in turn, three replicas were even before. The loss of a single node can be a little less even: 3 of its 4 partitions to one heir, against 2.

Only a partition's first home now asks for it back. Before, any node that was earlier in its line did.

## Real processes

Three runs of each, in turn, on a machine that ran nothing else. Laptops and servers were as before, so they still sent without limit and hung up early.
The scripts are in `bench/overload`.

| | before | after |
| --- | --- | --- |
| `overload.py stores`: takeovers | 105, 10, 104 | **0, 0, 0** |
| keys saved a second, of 96,000 | 48,200; 70,300; 34,100 | 70,300; 71,300; 77,600 |
| waits ordinary again, s after the drop | 17, 11, never | 11, 11, 14 |
| `uneven.py hot`: takeovers | 71, 77, 91 | 7, 10, 10 |
| saved within 1 s, of 20,000 a second | 1,700; 6,900; 1,700 | 20,000; 19,400; 19,900 |
| p99, s | 10.6, 8.2, 10.6 | 0.79, 1.12, 0.79. **The bound is 0.79, 0.61 and 0.66, and all three miss it.** |
| `uneven.py slow-store`: takeovers | 11, 23, 26 | 10, 10, 10 |
| p99 in the first 10 s, s | 2.2, 1.3, 0.9 | **4.1, 2.2, 2.9** |
| p99 after 25 s, ms | 116, 98, 116 | 90, 116, 116 |
| `restart.py stores`: takeovers, of which 24 are needed | 44, 40, 44 | 48, 44, 40 |
| recovers | never | never: the servers' handshakes are the limit |

By itself the new rule took the even overload from 58 takeovers to 24, and "busy" took it to 0. Those were single runs on a crowded machine.

**The hot node's bound is missed** because its four partitions have the same two followers. So three nodes carry them, and one carries two.

**One at a time was too slow for a node with a thirteenth of a core.** Each step waited 2 s for the last to show, and all eight had to go. A node that is out of cores, and gets under two fifths of
what the taker uses, now does not wait. In the simulator a node with an eighth of its core
is then relieved within 15 s. The table is from before that change, and from before the geometric mean, and real processes have not been timed since.

## What is left

- Only leaders move. If a hot node's partitions share their followers, those take them all.
- Bytes are a poor measure of a partition's cost when it has many readers, or cuts.
- Idle cores mislead under a quota of less than two cores, and where a hypervisor steals time. Then only lateness and the doubling rest hold a return back.
- A takeover reads its partition's whole log, which took 0.5 to 4 s under overload. Every move costs its writers that.
