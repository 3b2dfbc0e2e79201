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
