# What the fault tests found

> **Partly replaced.** What this says of the store and of electing owners is from before [the Raft store](raft-store.md).

No run lost, doubled, refused or misread an edit. Every failure was one of time, and most showed only on
separate machines. [The results](results/faults.md) describe those machines and list every trial. Runs 2 to 4
each began with the faults of the run before, at the same times, under the same load, on the same machines. Runs 6 to 8
had servers of 4 cores in place of 2.

## A laptop's patience only grew

The first `make trials` (b9e06b9, on a very busy machine) missed once in 17: 2,040 ms for a server that could send but
not hear. A laptop doubles its patience whenever it runs out, for the sake of slow links, and restored it only after 30
healthy seconds. So a second lost server in that time stalled it for 1.5 s, and a third for 2.7 s; a test with a
simulated clock shows the first figure. It also chose the next server at random, so it could go back to the dead one.

Now its patience returns once the new server has answered everything, and it tries all servers in turn (caf8a9f). The
patience that it returns to was first twice the time of the last dial, and is now once that time, because dials are slow
just when a server has been lost. The trial has since taken 1,392 and 1,290 ms, on a machine as busy.

## Run 1: a server that fell behind never caught up

After the fourth server fault, waits grew steadily to 8 s, and stayed there until the next fault happened to remove one
server. The logs showed that the partitions had been taken over in 0.7 s, so it was not the election. Two things met:

- Laptops never went back to a server that had returned, so each fault left them on fewer.
- Every frame was its own `write`, about 40 µs on those machines. A backlog made the work no cheaper, so it never shrank.

A courier now writes once to each laptop in each round, with all that has gathered (3407f8a). In run 2 the same three
trials took 1,813, 1,951 and 2,118 ms, where they had taken 6,050, 8,114 and 3,551.

## Run 2: 2,118 ms for a server cut off from the store

It kept its laptops for 1.3 s, though the others had taken its partitions after 0.7 s. It now lets go after 0.9 s, and
servers with more than their share send some laptops to one that joins (94eb38d). That trial then took 1,365 ms.

## Run 3: the third store node was not really there

Losing either of two store nodes stalled everything for 6 s, until it came back. One of them did not even lead the
partitions. The terms rose with no winner, which looked like a fault in elections, but the third node reported itself
not ready with no fault in force: its disk was a little slower. Owners commit as often as the store answers, which the
two quicker nodes decide, so the third falls behind without bound. The store had three copies and the availability of two.

Each node now says when it is a quarter of a second behind, and while any does, appends to partitions wait: 2 ms more
each beat, up to 40 ms, easing ten times as slowly (d763299). Commits become fewer and larger. On those machines it rose
to 28 ms as the load began, and all three nodes stayed ready. The same two trials took 374 and 1,287 ms. The cost is
that a slow or returning node adds up to 40 ms to every save; `stet_store_brake_microseconds` shows it. A longer fixed
`--linger` was not tried: it would cost every cluster, and no one value suits all disks.

The run also had a paused server at 2,021 ms. Laptops were still being shared out after the previous fault, and some
probably went to the paused server. Sharing now stops when a server dies, and laptops ping after 200 ms of silence, not
300. It then took 1,417 ms.

## Run 4: the stall came after the network was mended

When a cut-off server returned, the laptops that were sent to it waited 2 s. The first guess was to share laptops out
later. But the wait ended 6.2 s after the cut began, however long that had lasted, which is when TCP retransmits for the
fifth time. The server had kept its links to the other owners, with unacknowledged bytes in them. It now drops them when
it finds itself cut off (9b7eae8). The proxies of `make chaos` cannot show this, since they hold bytes and drop no packets.
In run 5 the longest wait after a server returned was 1,561 ms, and that during the next fault; in run 4 it was 3,452.

One miss of run 4 is not explained: 2,178 ms for a server that lost power, 3 s after a store leader had returned. The
same sequence took 1,385 ms in run 5, but with another store node leading, and nothing was changed for it.

## Run 6: no miss, and a full disk that is full

Run 4's plan had not been kept, so it was written again from that run's table: the same faults, victims, order and lengths,
with the gaps estimated, 3 s in most places. No trial missed. The code and the servers had both changed, so the run does not
say which helped, nor explain run 4's 2,178 ms.

In run 4 the laptops' full disk had not stopped them, presumably since SQLite had room inside its files. So the disk is now
kept full by a loop, and one more such fault comes first, while the files still grow. Both stopped the laptops, in runs 6 and
7: acknowledgements waited for 10 s, and once for 7. The edits were saved within 1.4 s of there being room.

## A short outage, and a long wait

When all servers lost power for a second, the stall was 5.8 and 6.8 s in run 6, and up to 10.7 in run 4. The guess had been
that laptops chose servers that were not ready. Run 4's logs show otherwise: the partitions had owners 2.3 s after the
cut, most edits were saved in the next half second, and a few laptops came back over four seconds more. A refused dial fails at
once, so a laptop that draws short pauses can double its way to the longest, 5 s, within a second or two. The 10.7 s seems
to be one whose pause ran into the next fault.

The pause is now also at most 1 s plus a quarter of the outage so far (38c1293). A flat 1 s would have 30,000 laptops
dial 60,000 times a second for as long as an outage lasts, so it was not tried. With 3,000 laptops on a simulated clock
(`go test ./protocol -run Outage -v`):

| outage | the last laptop dials after, s: before | now | dials by each during it: before | now |
| --- | --: | --: | --: | --: |
| 2 s | 4.9 | 1.5 | 6.9 | 7.6 |
| 8 s | 5.0 | 3.0 | 9.6 | 13.6 |
| 5 min | 4.8 | 4.9 | 126 | 132 |

In run 7 the same two trials took 3.5 and 3.6 s, and pausing all stores for 3 s took 5.2 s where it had taken 8.1. No run
has had 30,000 laptops come back from an outage. One in which dials go unanswered still doubles a laptop's patience, up to 20 s.

## Run 7: turns that all came at once

It passed, but a lost server's median stall had risen from 959 to 1,176 ms, and after a power loss of everything, saving
once began 0.6 s after the partitions had owners. Between the runs, relays had been changed to spare a slow store (475ec89):
each of N routes in doubt looked for its owner only every N ticks. But routes lose their owner together, so they all looked
at one tick and then none did: for 0.35 s with four of them, and 1.55 s with sixteen. With more partitions on each server
that could have cost the limit. Now one looks at each tick, which asks no more of the store (bd4e879). In run 8 the median was
932 ms, of only nine trials. Its longest, 1,579 ms for a server that could not hear, is the longest of the three runs.

Once in run 7, edits waited 1,033 ms just after a server had returned. That was not looked into.

## Coming back

Four reports of slow recovery had their causes in the laptop's timers, which the Go and JavaScript clients share. All that follows was
measured on one machine, which other work kept at a load average of 50 to 200. "Before" is de8179b.

**After a partition.** On [100 machines](results/fleet-100.md), laptops took up to 16 s to save once it had healed. The proxies cannot
show this, so `bench/partition.sh` drops real packets between network namespaces. It showed 7 s, not 16. Three waits add up:

- A dial's patience doubled to 20 s, in which TCP sends its SYN ever more seldom. It now stops at 5 s. One dial in 13 still gets 20 s,
  for links that need it; so such a link first connects after a minute, where it took half that or less. The first of those begins 55 s into a partition,
  and if that heals just then, the wait can be 8 s and more.
- The pause after it was drawn from 0 to 5 s. Only the mean matters to the servers, and only the longest to the user, so it is now
  drawn from the middle: 2.3 to 2.7 s. Time spent dialing counts towards it. Refused dials are as many as before, 131 in five minutes.
  Unanswered ones are more, 8 in 30 s where there were 5, and after the healing laptops return within 2.7 s where they took 5 or more.
- A relay kept a link whose last laptop had left, though bytes on it were unacknowledged, and the next laptop would wait 4 s behind them. It now
  drops such a link unless a ping is answered. This was found by reading, and shown on a fake clock; the script's routes are too busy to meet it.

The store's client and NATS's routes were suspects too, and were not changed. Counting the time for which a cut-off relay holds a laptop as part of the pause
might save another second, but would mean half as many dials again, so it was not tried.

| cut off for 20, 23 and 26 s | the slowest laptop saves after, s: before | now |
| --- | --- | --- |
| laptops that know one server | 1.0, 4.2, 5.8 | 1.4, 1.3, 1.1 |
| laptops with their relay, the only one they know | 5.2, 5.1, 4.8 | 3.3, 3.6, 2.8 |
| the same, knowing two other servers | 5.4, 6.9, 5.7 | 3.3, 2.7, 2.5 |
| both owners | 5.5, 4.8, 7.1 | 3.2, 3.1, 3.0 |
| each store node | 5.8, 5.4, 6.3 | 3.9, 3.9, 4.0 |
| the editor in Chromium | 0.7, 3.9, 4.7 | 0.1, 0.1, 0.1 |
| the same, for 32, 35, 38 and 130 s | 7.2, 5.2, 2.0, 2.6 | 0.4, 1.0, 0.0, 0.2 |

No run has had 30,000 laptops come back so.

**A muted server, 2.7 s.** In that run of `make chaos` it came just after the whole cluster had been paused. A laptop took the time of its dial as
the measure of its link, and kept it for that connection's life; but those dials had waited for the pause to end. On a fake clock that gives 2,732 ms. The first answer on a
connection now corrects it, and lost dials no longer add to the patience for pongs. With `--only 'pause cluster|mute server' --rounds 7 --longest 8s`, the
longest stall for a muted server in seeds 1 to 3 was 2,326, 3,131 and 5,419 ms, and is now 1,739, **2,006 and 2,150**. Those two struck 0.3 s after the pause had ended.

**4 to 6 s after a short outage.** Both were two faults, not one. The 6.2 s is the same before and after: the servers were parted from each other
for 4.7 s, from 1.6 s after a restart. In the other, a server was drained before the restarted cluster had owners, which takes it 1.9 s, and the laptops that it sent
away paused again. The narrower pause helps a little: 3.7 to 3.9 s in three runs of seed 1, and now 3.4 to 3.7. When a store node was paused just after all three
had restarted, it was 2.3 to 4.3 s, and is now 1.9 to 3.5. Having a draining server say that others are up would save that pause, but needs a new refusal.

**Watchers on a paused server.** A laptop pinged 1 s after news, but after that one pong it waited 10 s, so any lull of a second left it slow. It now pings every 2 s
for a minute after news. With 3,000 watchers on a relay that was paused 22 to 32 s after their last news, three runs each:

| | an edit is seen after, s: median | longest | the relay's cores, while they only ping |
| --- | --: | --: | --: |
| before | 5.5 to 5.8 | 10.6 | 0.07 to 0.08 |
| now | 1.6 to 1.7 | 2.6 | 0.10 to 0.12 |

So if all of 30,000 laptops were in such a lull, that would be 15,000 pings a second and about 0.3 cores more in all. A laptop that hears something
every second sends none. One that has heard nothing for a minute still takes up to 10.6 s: pinging for ever would cost idle laptops their batteries.

## A crowd of handshakes

A review tried the new timers on a server that is short of cores. A handshake costs the same if its laptop has given up. So once they queue
for 5 s, all the work is wasted, and the laptops dial no less often. With 20 s of patience the queue could drain. The server now limits handshakes
to about half of its cores, going by how long its key takes to sign, and refuses the others before any cryptography (`internal/server/handshake.go`).

`stet serve` on one core, with bare `protocol.Replica`s that dial real TLS from another process, all starting within 2.5 s. One run each, on a busy machine, sampled every 5 s:

| laptops, key | all are connected after: de8179b | f36fb73 | with the limit |
| --- | --- | --- | --- |
| 2,500, RSA-2048 | not tried | 15 s | 15 s |
| 5,000, RSA-2048 | 30 s | **12 laptops at 40 s** | 20 s |
| 15,000, RSA-2048 | 3,779 laptops at 70 s | **5 laptops at 60 s**, and 4,979 at 70 s | 70 s |
| 15,000, ECDSA | not tried | 15 s | **25 s** |

I did not give the laptops their patience back, since they cannot tell a busy server from a partition. Two costs of the 5 s remain, by reading.
A link that is slow only to dial, as with a dead first name server, waits for the 13th dial at every reconnection. And if there are just 13 silent
servers in turn, that long dial always goes to the same one.

## Three delays that had no explanation

The runs here were on one machine, which other work kept at a load average of 10 to 60.

**10.1 s after an outage of 4.6 was three faults.** The run's logs were gone, but its seed gives its plan. `make chaos SEED=68 CHAOS='--faults 24,25,26,27'`
stalled for 9.8 to 10.1 s in six tries of seven, and for 8.4 in the other. Counted from the outage's end:

| at, s | |
| --: | --- |
| 0.8 | The restarted store has leaders. The next fault cuts one off at once |
| 1.8 | It has another, and the servers can start |
| 2.1 | The next fault mutes a server, until 3.3 |
| 2.9 | The other two own every partition |
| 3.3 | The muted server turns away the laptops that had dialed it. For them it is still the same outage, so they pause for up to 2.2 s |
| 5.5 | The last of them has saved |

The outage alone stalled saving for 6.7 to 7.5 s, and with the second fault for 7.6 to 9.4, in four tries each. The guess had been the store's start, which takes 0.8 s
with its guard. Nothing was changed for this: a laptop that tried the next server at once would dial more often throughout every outage.
The table of `make chaos` now says when a stall ran into the next fault.

**But one outage alone could break the promise too.** `make trials` now ends with four outages of 20 s, in which laptops reach their longest pause, and allows
4 s after each. Its first run missed once in 12, with 4,294 ms after the whole cluster had been killed. The server that started first had the most laptops, heard
the others join, and shared some out before the partitions had owners. Those took that for more of the outage, and paused for another 2.6 s. A server now shares only
laptops that it has served for a second (`TestLaptopsAreSharedOutOnlyOnceTheyAreServed`). The first form of that never shared a laptop with no manuscript open, which an older test caught.

| `make trials SEED=2 CHAOS='--only "kill cluster" --rounds 12'`, and seed 3 | over 4 s | the longest, ms |
| --- | --: | --: |
| before; in each miss, a server had shared laptops before it was ready | 5 of 24 | 4,468 |
| now | 0 of 24 | 3,399 |

The other three kinds of outage took 2.5 to 3.1 s. What remains is mostly one pause, of up to 2.7 s. A store that takes more than 1.3 s to start may still cost a second one, by reading.

**The fleet's late deliveries were most likely early ones.** We suspected a watcher on a dead connection. But the machines' own summaries show 19 such deliveries, on four machines after three
partitions, and none with a shorter wait beside it. So all were of edits made as the partition began, where a stuck watcher would have missed later ones too. A relay closes a
link that is cut, but the kernel goes on sending what was in it, ever more seldom. If that gets through after the healing, the owner logs the edit. Usually its author has long since sent it again.
If the author has gone offline meanwhile, it is delivered now and not on the author's return, and `seen_live` counts it from when it was typed.

We provoked that in the namespaces of `bench/partition.sh`, with `stet load --absent 0.4 --absent-for 60s` behind the relay, and six partitions of 23 and 26 s. After four of them, 19 deliveries
in all came about 6 to 9 s after the healing. Each was of an edit made within 0.2 s of the cut, whose author was offline; all others came within 4.5 s. With links that discard their bytes on closing there was none. It does no harm,
so it stays. The fleet's records do not say who was offline, so for that run this is an inference.

**The fleet's slow saves are located, and not explained.** With no fault in force, four slices had a save of over 2 s. In each, at most four of the 227 machines with laptops had any of over 1 s, so it was not an owner or
the store. The five machines with those of over 2 s were all among the 16 busiest small ones, with 0.67 to 0.76 of their one core in use on average, where the median was 0.53. Their laptops' own disks took 0.5 to 1.5 s just then.
A want of processor time is the likely cause, but whether the timers of laptops and relays made it worse is not known.

## A flood of hellos

That limit was one for everybody, so a stranger could use it up (the audit's finding 30). Now a source must leave more of the bucket for others the
more it has had lately. A handshake weighs 8 until it finishes and then 1, and a sixteenth of that falls on the rest of its /24 or /48. A fixed limit
for each address would have held back an office. Hellos that were let in are remembered for 5 to 10 s, and only 10 repeats a second pass.

`bench/handshakes`, with `stet serve` on one core and RSA-2048: how many of 100 honest dials got in, at 500, 1,000 and 3,000 hellos a second.
The machine's load average swung from 8 to 98, and this core signed more slowly than the auditor's, who had 100, 100 and 0 with no limit.

| flood | no limit (before a96cf81) | one limit | shared, and idle cores lent | shared (kept) |
| --- | --- | --- | --- | --- |
| replayed, from another address | 100, 4, 0; again 71, 6, 0 | 71, 28, 9; again 58, 14, 10 | 100, 100, 100 | 100, 100, 100 |
| replayed, from the same (`-sources 0`) | addresses play no part | the same | 100, 100, 100 | 100, 100, 100 |
| all different (`-fresh`), from others | | | one address: 100, 100, 100 | 20 addresses: 100, 100, 100 |
| all different, from the same | 83, 19, 0 | 47, 19, 3 | 85, 42, 15 | **58, 34, 5**; in a draft, 71, 0, 0 |
| median wait on an older connection, under that | 1.3 to 1.5 s | 1 to 2 ms | 13 to 19 ms | 2 ms; in that draft, up to 0.9 s |

Nothing tells a fresh hello from an honest one at the same address, so the fourth row can only be helped with more of the core. I expected that
lending idle cores, whenever fewer than 16 goroutines were waiting, would do that for nothing. It is the commit before the one that dropped it.
It seemed to bring the collapse back: in three of six runs a crowd of 15,000 had only 486 to 6,244 connected after 100 s, and the others took 47 to 75 s.
My guess is that a crowd waits in the kernel, where that count cannot see it. But the machine was busy, and the others failed at times too.
So I ran the remaining two side by side, three times, until all 15,000 were connected:

| key | one limit | shared |
| --- | --- | --- |
| ECDSA | 28, 66 and 27 s | 27, 41 and 29 s |
| RSA-2048 | **2,527 laptops at 100 s**, 53 and 54 s | **8,513 laptops at 100 s**, 92 and 51 s |

Run alone, shared took 55 and 71 s in a draft, and then twice did not finish (8,580 and 13,433 at 100 s); one limit finished in five runs of six.
Every run that did not finish with either ended at a load average above 40. The rate is fixed when the server starts, so a core that later slows
down can still fall behind. 5,000 laptops took 16 s with one limit and 17 s shared. Under 1,000 fresh hellos a second from another address they took 24 s
shared, where one limit had connected 721 after 100 s.

## Smaller things

- `make chaos` failed once because a server that got SIGTERM while it waited for the store exited with status 1. It now exits cleanly.
- The checker's first run called 881 of 929 readings wrong. It had looked up laptops by their names, to which the server adds the token's subject.
- On a machine with a load average above 400, `make chaos` passed, but local syncs took up to 8 s, and through a row of
  seven faults almost nothing was saved, so that some edits waited 112 s. That was not looked into further.
- Run 4's check was first started while the laptops were still shutting down. It could not open their disks, and so failed
  for want of final readings. It passed on the same record and disks once they had ended.

## Tests that were replaced, and whether they are as strict

Checked by somebody who wrote none of them. All but the last were changed before their first commit, so the old forms
are known only from this journal and [the store's](store.md). None was changed to hide a fault in the system.

| change | verdict | what was added |
| --- | --- | --- |
| `TestDamage` waits for the sweeps | Right: the old one demanded a repair of a block that was sound again. But it dropped damage during a sweep. | `TestDamageDuringSweep`. Both now demand the intact record on the disk, since a read may come from memory. |
| `TestTwoDamaged` reads through all three nodes during the repair | Weaker: the sound node could answer every read. | Each damaged node is also read alone, here and in `TestDamage`. It may refuse, but not answer wrongly. |
| The checker drops the subject from laptops' names | As strict. A name that does not match makes readings wrong, not right, and final readings use no names. | |
| A stall counts under the fault in which it began | Weaker in one case: one that began before a fault counted under an earlier limit, or none. And neither form saw a wait that never ended. | The part after a fault strikes counts there too, and so does a wait that is open when the laptops stop. |
| `stet load` runs for the whole plan (d763299) | Stricter, but only an estimate of the plan's length, which a slow machine can overrun. | It is typing before the first fault, and is stopped after the last (`--piped`). |

The stalls of runs 1 to 5 were counted before those additions, and those of runs 6 to 8 with them.
