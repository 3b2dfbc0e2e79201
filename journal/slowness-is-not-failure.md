# Slowness is not failure: laptops and editing servers

[Who leads](who-leads.md) has the store nodes' half of this, and [lines and windows](lines-and-windows.md) the API's.

## The problem

At full size, with 302,000 laptops, one zone's loss stopped saving in the other two for 37 to 46 s, though the lost partitions had owners within 1 s.
The zone's 100,000 laptops made 922,000 connections. The machines were mostly idle before it. One machine showed the same in small:

| trigger | what happened | why |
| --- | --- | --- |
| 10,000 laptops reconnect to servers that are 72% busy | none was back after 45 s; 44 takeovers | Handshakes queued in Go's scheduler for longer than a dial waits, so all the work was for laptops that had left. The gate went by the clock, and assumed whole, idle cores. |
| eight times the keys that a server carries | none was saved | Each key was a push. After 600 ms without a pong a laptop hung up, dialled, asked, and pushed it all again. |
| either | the server dismissed everybody, and healthy store nodes stepped aside | The relay's own echoes and pings waited in the same queue. |
| a zone's worth of handshakes | 17 of 48 servers wrote only every 40 to 250 ms, with 0.03% of segments resent | Slow round trips were taken for a full network. |
| 1,000 readers take a quarter of what a manuscript sends | the server grew to 6 GB | Each could have 16 MiB unread, and nothing bounded the sum. |
| a zone returns | its servers had 1,100 laptops, and others 15,600 | A relay that heard over 32 others took no part in sharing. |

Lengthening four timers to 20 s or more, with two pushes in flight, took the eightfold load from 0 keys a second to 65,100. That proved the cause, but would find a dead node as late.

## The design

All of it is in `internal/overload`, which reads no clock, and in `replica.Connection`.

**A clock that stands still while its node is late** (`Meter.Listened`). Each silence that counts against a peer is timed by it, so no timeout changed.
A timer's goroutine goes to the front of Go's queue, so the probe yields once. A round of reads is one goroutine however long it is, so rounds report themselves.
A route still pings and looks its owner up by the wall, since that blames nobody.

**New connections wait; they are not refused** (`Door`).

| option | |
| --- | --- |
| Close connections as they are accepted, while the scheduler is late | A spike: all 10,000 were back in 16 s. But it closes health checks too, and each laptop dials again and again. |
| Refuse with a time to come back | A browser hides a failed handshake's answer from its page, and before TLS there is nothing to say it in. Not built. |
| **Let them wait, the newest first** | A waiting socket costs no processor time, and is served as soon as there is room. The laptop's patience, which doubles, is the back-off. One that has left is found by a `poll`. |

Places are given at each probe, so a node that falls behind gives fewer without knowing what its cores are worth.
**My mistake:** I first sized them by the mean delay of eight probes. Probes are rare just when the node is late, so in the simulator connected laptops waited 1.1 and 1.2 s.
With the last turn's own wait as well, it is under 0.4.

A TLS health check cannot be told by its path until the handshake is paid for. Its source is no help behind a proxy, and a second port would change every deployment.
So each *program*, as told by its hello's suites and protocols, has ten handshakes a second that skip the door. A flood that copies the checker's hello defeats that.

Session tickets are sealed with keys derived from the cluster's secret, and only under TLS 1.3, where resuming keeps forward secrecy. They spare the certificate and its signature,
but not the key exchange, so I expect much with RSA and little with an elliptic key. I did not measure that alone.

**A laptop moves only to a server that has answered.** An [earlier try](bugs/NS6-redials-on-a-saturated-network.md) gained nothing, as servers still dismissed their laptops, and it
left a cut-off laptop claiming to be online. Now:

- "Answered" means a Pong after the token, since a server that is draining or cut off completes the upgrade too. To refuse the upgrade instead would make Firefox hold back later dials.
- A laptop says that it is offline once one dial has failed as well, and keeps the connection all the same.
- A relay that hears nothing of the store says so, and keeps its laptops. Entries from any owner count as hearing it.
- Sharing is an invitation, so a move to a dead server costs nothing. Announcements slow down as servers are added, in place of the limit of 32.

The waits for a pong are as they were: they now decide only when to dial. One wait grew. A laptop's very first dial has 1.2 s, not 0.6, or over a 300 ms link it was always made twice.

**A second mistake:** a starved server that fell quiet for 0.7 s counted as having joined, and was sent laptops. The simulator showed it go from 88 back to 98. It now says that it is resting.

**Two pushes in flight.** Only a last push that has room for more keys is held back, so a backlog of mixed items goes as fast as before.

**Congestion needs both signs.** Slow round trips alone, less the server's own delay, hold writes for 25 ms at most. It takes losses too to reach 250.

**A reader that is far behind** has its channel closed. It reads of that after its queue, so it asks again just when its link is free. The kernel now takes only 256 KiB for it,
where it took megabytes that nobody counted. With 1,000 such readers the server peaked at 536 MB and ended at 71 (one run, on a crowded machine).

**A crowd's writes have rounds of their own,** which take turns with the others' every 64 writes. A spike that held a crowd's frames for 250 ms made 30,000 readers worse, so I added no wait.

## Results

`internal/lab/sim/crowd_test.go` holds the door, moving and the late relay on fixed seeds, each beside a planted flaw.

**The figures are single runs on four cores of a crowded machine,** so the scripts of `bench/overload` were scaled down. "Before" is bc7aec28, and "after" is 622e6ae7,
which has the store nodes' changes too. No run lost or doubled a letter.

| `restart.py laptops`: all reconnect | laptops | servers' cores before it | ordinary waits after | dials each | takeovers | the load's own lag, p99 |
| --- | --: | --: | --: | --: | --: | --: |
| before | 8,000 | 74% | 26 s | 6.8 | 20 | 0.8 s |
| only the door | 6,000 | 65% | 8 s | 3.5 | 0 | 0.5 s |
| after | 8,000 | 76% | 15 s | 4.5 | 0 | 3.4 s |
| after, on cores that others took | 10,000 | 93% | never | 10.3 | 59 | 13.8 s |

The laptops had only two cores for their own handshakes, which is part of those 15 s. In the last run the stores were starved as well, so it shows little.

`overload.py servers` had 8,000 laptops, a unit of 4,000 keys a second, an eighth of a core for the server, and one core for all three stores:

| load | offered a second | saved | median wait | dials |
| --: | --: | --: | --: | --: |
| 1 | 4,000 | 3,700 | 0.4 s | 0 |
| 2 | 8,000 | 8,200 | 1.3 s | 0 |
| 4 | 16,000 | 17,500 | 2.2 s | 0 |
| 8 | 32,000 | 29,100 | 3.4 s | 0 |

Waits were ordinary 3 s after the drop, no partition moved, and the server took 144 MB at most. The old code was not run at this scale.

`zone.py` has run only at a light load: 1,200 laptops, with servers 13% busy. Displaced laptops dialled once and waited 0.94 s at most, and the others in surviving partitions 0.11 s.
It had 8 takeovers for 8 partitions. **The return stalled somebody for 663 ms, against a bound of 500.** It has not run at the 70% that it is meant for.

On 31 machines at a quarter of full size, before the changes to congestion and slow readers, a zone's loss no longer stopped saving, and p99 was back in 16 s.
**But the zone's return took p99 to 4.7 s for 12 s.** Servers invited 54,000 laptops where 25,000 had to move. A hundredth at each tick is a tenth each second,
from every server at once, and a laptop picks a returned server only one time in three. I suspect that rate. The next step is to pace invitations by the takers' delay.

**`make trials` failed** on the crowded machine: 10 of 21 faults were over their limits, and the load called the run invalid. In eight, even local edits had waited 1.1 to 4.5 s.
After the two outages of the store, saving resumed in 4.07 and 4.13 s, where 4 are allowed. Six of the ten were run again, and held: 1.0 to 1.3 s for the four faults of a server,
and 2.9 and 3.9 s for the outages, where the old code took 3.1 and 3.8. It needs a quiet machine.

## What is not done

- Opening a manuscript on an admitted connection does not wait at the door. It costs the server little and the owner much, so that belongs at the owner.
- A node has a bound for each kind of buffer, and not one for all: 1 GiB for sockets, and 512 MiB each for answers and offers, whatever its memory.
- The handshake gate, which shares handshakes among addresses, still goes by the clock. It stands behind the door.
- The simulator's crowd has real relays and the real `Connection`, but no manuscripts, and a ping stands for a key.

## The trials, on twelve cores of their own

`stetlab chaos --trials --seed 1402` at 5192585e, beside an audit on other cores, was valid, and lost nothing. **One of its 21 trials failed:** a leader that can send but not hear stalled saving for 4.5 s, where the limit is 3.
It has [since been traced](a-deaf-leader.md). After all stores were killed, saving resumed in 3.8 s, against a limit of 4.
That audit, with cold pins and browsers, was stopped after six minutes, and gave no verdict.
