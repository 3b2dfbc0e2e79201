# The fleet

## Laptops that lose their power

`stet load` kept its record in memory, so a power loss ended the run. `stet-chaos` survives one, but has its own small workload,
shares disks, and reports no histograms. The fleet needed both, and the standard workload is the one that the targets name.
So `stet load`'s records can now also be written through to a diary, with the acknowledgements, and a run can resume from it.
A test deletes the laptops' disks between two lives, and the check then calls their acknowledged edits lost.

The diary is not synced. A sync before each edit would double the laptops' own, and be counted in their waits.

## What would have broken at 1,200 servers

These came from reading the election, and not from a failed run.

- **Owners were chosen by address,** so 16 one-core machines would each have ordered 5,000 edits/s for some 700 links. More
  partitions would have meant more commits for the store. `--relay-only` keeps a server out of the election altogether, so 1,180
  of them neither announce themselves at the start nor listen to the 20 that do.
- **A server that was not needed as a candidate would have shed its laptops again and again.** It listens for a moment every 5 to 10 s,
  from an empty list, so each candidate seemed to have just joined. Now only candidates share their laptops.
- **One machine read every server's metrics.** Now each reads its own, and the merge adds them up.

A crowd stays whole, on a large machine, and knows only that machine's relays. Otherwise one failover would move 200 of its
laptops to one-core neighbours.

## Five minutes of typing do not tell `pinned` from `settled`

The trials here kept their files in memory, to spare a shared disk; [the result](results/absent.md) did not.

We expected the standard workload to. On one machine, with a laptop away from each of 150 manuscripts and 1,200 edits/s for
200 s, the manuscripts' files came to 1.45 MB under `pinned` and 1.66 under `settled`: a byte for each edit. The stores' disks held
about 6 MB under both, mostly logs and what awaited sweeping. A manuscript gets only 2,400 edits in five minutes, and nobody
rewrites what the absent laptop saw.

A week is a volume of edits for each manuscript. So there is a second workload: a few short manuscripts, revised all over
(`--scatter 1`) and cut every 5 s. With 24 of them at 1,500 edits/s, in 100 s the disks went from 0.36 to 0.51 MB under `pinned`,
within its swings, and from 0.38 to 0.92 under `settled`. It was chosen to make the difference show quickly.

In that run the roots rose to the end, to 13 for each manuscript, which looked like the failure that we were after. With 16 times
the edits for each (5 manuscripts, 447,000 edits) they peaked at 16 each, and fell to 5.

For the fleet, `--revised` mixes the two. These are the manuscripts' files, in kB, for 100 of them with five minutes' edits played in one:

| | `pinned`, after 12 s and 54 s | `settled` |
| --- | --- | --- |
| the standard workload | 689, 752 | 695, 912 |
| `--scatter 1` | 846, 1,070 | 849, 1,633 |
| `--revised 0.5` | 552, 639 | 557, 957 |
| `--revised 1` | 430, 526 | 440, 950 |

We took `--revised 0.5`. It had all but stopped growing under `pinned`, and leaves half of the manuscripts as they were.

## 1,200 real servers on one machine

Reading had missed these.

- **Every relay heard every beacon.** Each listens for revocations, and the store sent all topics to all listeners. With no laptop at all,
  1,180 relays took the stores from 0.6 cores to 3.4, and loopback from 5,000 packets a second to 57,000. Now a poll names its topics,
  and one that has had no news waits without pinging: 0.9 cores and 11,000 packets (475ec89). Their polls of the revocations share barriers.
- **A slow store was made slower.** When saving stalls, each relay asks who owns each of its partitions, ten times a second, and the
  answer was the log's whole last record, of up to a megabyte. Now `Peek` returns its head, and a relay's routes take turns. Our first turns
  let all look and then none, which added 200 ms to failovers; bd4e879 mended that. This was found by reading after the run below stalled, and
  was not measured apart.
- **The first run of 1,000 hosts failed, with 397 edits lost and 100 manuscripts wrong.** The cluster had them all. The laptop that writes
  the stored manuscripts left each at once, and one that reconnects while leaving is told that its edits are saved but does not read the log.
  So the record never saw them there. It now waits until it has. A test that breaks its connections fails in the old way without that.
- **`bench/fleet.sh` had never paused a node.** It signalled a process group, and nodes have their own. We noticed as pausing all three
  stores delayed nothing. It now signals the session.
- **The second run collapsed**, on ten cores for everything: the stage took minutes, a laptop that timed out while leaving crashed its
  process, and saving stalled for a minute after all the stores were paused. Linux shared the cores equally among the hosts, so the stores got
  next to none. With three cores for the stores and two for the owners, 1,200 servers passed the same faults. Its longest stall was 14 s, on a
  machine with a load average of 500.

The stage and the check now keep about 2,000 manuscripts under way in all, where 900 machines would have started 100,000 at once.
The start is chosen after the stage, and no longer guessed before it.

## 100 machines

All [three runs](results/fleet-100.md) passed, for 41 core-hours.

- **One broken link started a fight.** After a partition was healed, one server still could not reach one store node. Those who polled that
  node took its partitions, and the others gave it more: one server lost 27 in a minute. Nothing was lost, as each takeover is fenced. Listeners now
  poll all three nodes while there is news. That came after these runs, and has passed `make trials`.
- **Cuts can fall behind.** A server takes four at a time on four cores, about 100 a second. In the third run four servers owed one to each of
  90,000 manuscripts that had just been written, and at least half of the open ones got none in 100 s.
- **Copying the program to every machine from one place took 83 s**, and would take a quarter of an hour for 1,000. Have them fetch it from each other.
- We had feared the stage and the check. For 100,000 manuscripts they took a minute and 6 s.

We tried a manuscript of 250,000 marks, cut as fast as it would go, to put beside the fleet. Each cut held a server's core for 0.6 s, so 200 of
them would have starved its other manuscripts. They later had [a fleet of their own](results/fleet.md#roots-with-250000-marks).

## 1,000 machines: refused

| asked for | cores | the provider | core-hours |
| --- | --: | --- | --: |
| 1,000 machines | 1,116 | refused after 20 minutes; its hosts had been [overloaded](peak.md#a-third-run-which-proves-little) just before | 33 |
| 1,000, an hour later | 1,116 | refused after 20 minutes | 33 |
| 500 | 616 | refused after 15 | 33 |
| 250 | 366 | started in 9 | 56 |

Each answer said to try again later, with fewer. Nothing between 250 and 500 was tried. We should have asked for fewer the second time.

## 250 machines

We kept the 1,200 servers, the 30,000 laptops and the rate, and put four times as many on each small machine. The first run, of ten minutes,
[passed](results/fleet.md), so there is no failed run to tell of.

- We expected a median of 45 ms, as in the rehearsal with all the manuscripts, and got 25. That had four owners, and this twenty.
- We feared that a failover would stall for seconds, as a thousand relays dialed the new owner. On machines that were not hit, the longest save beside an owner's failure was 1.5 to 3.6 s.
  But saves of up to 3.8 s came with no fault too, so the crowded small machines may be to blame for both.
- Relays took 40 cores for what eight servers do on 7. Most of a relay's cost is for each send, and 1,200 of them have little to batch. A dozen servers is the better deployment.
- The [new timers](faults.md#coming-back) held with 1,600 laptops cut off at once: their waits outlasted a partition by 3.5 s at most, and not 16.

Nothing is known of an owner with links from a thousand separate machines.

The run cost 145 core-hours with its start. What was left of its machines then ran [the peak](peak.md#a-fourth-run-on-quiet-machines), the `settled` twin and the
roots, for 89. In all 623 are spent, 133 of them on four refusals.

## 256 machines, on the new store

This is [the run that stands](results/release-1.0.md#the-fleet), at 536e3d5, whose programs are those of 6188ec8. It was the only one at this size.
Owners now run inside the store nodes, so all 1,200 servers only relay, and each has links to every store node.

| asked for | cores | the provider | core-hours |
| --- | --: | --- | --: |
| 1,000 machines | 1,109 | refused after 20 minutes, and said to wait 10 | 33 |
| 256, without waiting, which was our mistake | 592 | refused at once | 0 |
| 256, ten minutes later | 592 | started in 9 | 89 |

We did not try more than 256, as 500 had never started and there was time for only one more request. In all it cost about 335
core-hours. Of those, 74 were for machines that stood idle after the run, while our work was interrupted.

There were 24 store nodes (three of 8 cores, the rest of 4), 5 machines of 6 cores for the crowds, and 227 of 2 cores. No laptop was light.
Each machine noted its stolen time, its load and its retransmissions every second. Another test had 58 more machines on the same network.

![Waits, stored bytes, roots, cores and memory](results/fleet-256/fleet.svg)

| wait, ms | when | p50 | p99 | p99.9 | longest | samples |
| --- | --- | --: | --: | --: | --: | --: |
| `local` | without faults | 1.7 | 11.3 | 45 | 696 | 16800986 |
| `saved` | without faults | 22.5 | 81.9 | 164 | 775 | 16823349 |
| `seen_live` | without faults | 22.5 | 90.1 | 229 | 850 | 123788675 |
| `lag` | without faults | 0.4 | 3.6 | 23 | 384 | 16801062 |
| `local` | with faults | 1.7 | 20971.5 | 41943 | 46364 | 31101373 |
| `saved` | with faults | 22.5 | 23068.7 | 46137 | 46792 | 31071485 |
| `seen_live` | with faults | 22.5 | 147.5 | 37749 | 46850 | 225645084 |
| `lag` | with faults | 0.4 | 20971.5 | 41943 | 46153 | 31101327 |
| `local` | with faults, on machines not hit | 1.7 | 11.3 | 41 | 470 | 29756260 |
| `saved` | with faults, on machines not hit | 20.5 | 90.1 | 295 | 1938 | 29745016 |
| `seen_live` | with faults, on machines not hit | 22.5 | 90.1 | 180 | 2728 | 222339444 |
| `lag` | with faults, on machines not hit | 0.4 | 3.6 | 20 | 310 | 29756159 |

| role | machines | cores in all | most on one | MB in all | most on one |
| --- | --: | --: | --: | --: | --: |
| store | 24 | 16.76 | 1.66 | 16833 | 819 |
| *whole store machine* | 24 | 45.42 | 3.80 | | |
| large relay | 5 | 2.30 | 0.59 | 469 | 96 |
| large laptops | 5 | 6.65 | 4.54 | 48468 | 10059 |
| *whole large machine* | 5 | 9.64 | 4.94 | | |
| small relay | 227 | 76.52 | 0.49 | 43633 | 221 |
| small laptops | 227 | 56.95 | 0.85 | 93791 | 588 |
| *whole small machine* | 227 | 166.80 | 1.66 | | |

| fault | machines | at, s | lasts, s | longest save meanwhile, ms | on machines not hit |
| --- | --: | --: | --: | --: | --: |
| pause | 12 | 74 | 45 | 46792 | 991 |
| pause | 1 | 86 | 20 | 45656 | 991 |
| partition | 12 | 131 | 28 | 28482 | 417 |
| power_loss | 12 | 139 | 11 | 26041 | 215 |
| power_loss | 1 | 171 | 11 | 1175 | 1175 |
| partition | 1 | 231 | 29 | 1938 | 1938 |
| pause | 1 | 271 | 20 | 1938 | 1938 |
| pause | 12 | 276 | 40 | 41767 | 393 |
| one_way | 12 | 351 | 28 | 30470 | 342 |
| power_loss | 1 | 359 | 10 | 27664 | 342 |
| power_loss | 1 | 391 | 10 | 905 | 905 |
| partition | 13 | 441 | 28 | 29585 | 1304 |
| power_loss | 12 | 449 | 10 | 27256 | 846 |
| pause | 12 | 481 | 45 | 46519 | 1199 |
| power_loss | 1 | 491 | 10 | 1199 | 1199 |

Faults overlap, so one stall can show in several rows. The 1,938 ms belongs to the pause at 271 s. The faults of one machine
were all of store nodes, except that the power loss at 359 s was a crowd's. The partition at 441 s took a store node too.
[The timeline](results/fleet-256/pinned.jsonl) has every five seconds.

### The long waits

- **No wait over 2 s came without a fault.** In those 210 s the longest save took 775 ms, where the last run had 3.8 s. The small machines
  now had two cores, which fits our guess that theirs had been to blame. But the store changed too.
- **Deliveries took 2.1 to 2.7 s on up to 39 machines that were not hit,** within seconds of each of the seven store faults, and at no other time.
  The takeovers that we read in the logs were done within a second of a pause or a power loss, and saves on those machines mostly took about
  as long. The worst of them were not short of processor time. So the store node's failure explains when, but **we did not find why a co-editor
  waits 1.5 s longer than the author.** We suspect a reader's quiet route, which waits 2 s before it pings its owner (`pingIdle`).
- **The p99 of 90 ms is largely the crowds'.** Their five manuscripts have two thirds of all deliveries, and over the whole run their p99 was
  125 to 279 ms. Each crowd's 300 databases share one machine. One store node also lost 1.1 cores to other tenants, on average. We did not separate the two.

### Stored bytes

| the mean of minute | 1 | 2 | 4 | 6 | 8 | 10 |
| --- | --: | --: | --: | --: | --: | --: |
| MB in one copy on the disks | 288 | 277 | 277 | 277 | 282 | 285 |
| MB in the manuscripts' files | 198 | 202 | 206 | 208 | 210 | 213 |
| roots | 928 | 5,548 | 23,673 | 35,024 | 40,663 | 44,962 |

That is as before: the disks are about level, and rose by 3% from the fourth minute. The visible text grows too, and we did not measure its share.
Roots were slowing, but ten minutes are too few for them to stop.

### What we had feared at this fan-in

- **Complaints.** No node stepped aside. It needs 400 ms of complaints with no word from any relay, so a rack that is cut off cannot cause it.
- **Limits.** The stage runs as an operator, and took 13 s on the slowest machine. The stores met next to none while the laptops typed.
- **Announcements.** Every relay sends its echo to the first three nodes five times a second. Those received twice the TCP segments of the others,
  and took 2.9 cores where the others took 1.8. Give them more cores.
- **Looks.** While a group has no leader, each relay asks every node in turn, though only three hold it. In a rehearsal with 300 relays on eight
  overloaded cores, a paused node stalled saving for 6 s. That did not recur here, and we changed nothing.

Relays took 79 cores, where they took 40 in the last run. They had 24 owners, probes, and two cores to wake threads on; we did not profile them.
