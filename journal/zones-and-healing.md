# Zones, healing, slow nodes and copying

## The problem

Placement balanced only counts. With founders listed a, a, b, b, c, c, losing a zone left 8 of 24 partitions without an owner, and replacing one node
by the guide spoilt a good order while `stet status` passed. A dead node was never replaced. One that was starved, or 250 ms further away, kept its
partitions, with a p99 of 324 and 762 ms. One that was cut off for 1 s of each 4 caused 40 takeovers in 20 s.

## How zones get into the layout

| option | |
| --- | --- |
| In `--peers`, as `a:7400@zone` | The first layout would be safe. But every founder must compute the same one, so each would need all the zones, and a Kubernetes pod knows only its own. |
| By a command | It would disagree with the machines sooner or later. |
| **Each node says its own, and the leader of the layouts' group logs them** | A new cluster is unsafe for its first seconds, while it is empty, and `stet status` says so. Giving an old cluster zones is the same path. |

The steward logs no zone until every living node has one, or the first three to restart would get everything. My first version then let `stet status` pass
meanwhile, so that a rolling restart could wait on it. A tester showed that one forgotten flag thereby switched all zones off in silence. It now fails, and names the node.

## Replacing a voter

A group goes from a1, b, c through a1, a2, b, c. In between, zone a has no majority, but the group cannot do without it. Joint consensus would close that gap.
But the restart check's argument is written for single changes, and I did not want to redo it. So the leader proposes the removal as soon as it applies the promotion, and
does not promote while the one to leave is itself. The gap is then one commit, 2 ms in the simulator, where it would have been 200 ms, or over 2 s with a hand-over. A zone that fails within it stalls that group, and loses nothing.

## Healing

A node is *absent*, not removed: it needs no operator to return. Nodes tell each other whom they hear, so one broken link condemns nobody. Nothing is replaced
while over a quarter of the nodes are silent, or if that would crowd a zone. The steward does not know how much room the other disks have.

## What only real processes showed

The simulator's stories ran the store alone, and passed. `make sites` has nine nodes and three servers, in zones 2 ms apart, with 60 laptops typing 600 keys a second.

1. **Killing the first zone stopped all saving for as long as it was dead.** Announcements went through the first three nodes, which were that zone, and a server that does not hear its
   own sends its laptops away. They now go through one node in each zone.
2. A server that was cut off with its zone then still heard itself, and kept its laptops for 4.2 s. A node that hears no other zone now carries no echoes: 1.5 and 1.7 s.
3. One pause of a zone stalled a manuscript for 3.2 s, and its log did not show why. So I paused a zone 90 times in the simulator, and found two causes:

| | median stall, s | longest | over 1 s |
| --- | --: | --: | --: |
| as it was | 0.9 | 2.2 | 9 |
| during an election, a client asks only the group's homes, and not the dead zone's other nodes | 0.5 | 1.9 | 5 |
| and when the two survivors split a vote, the first in line stands again at once | 0.5 | 0.7 | 0 |

With all of these, the longest waits were as follows. The second round comes after a random node in each zone was replaced.

| a zone, with its server, is | first round, s | second | p99 after 15 s, ms |
| --- | --: | --: | --: |
| killed | 0.2 | 0.2 | 22, 19 |
| paused | 1.2 | 0.9 | 17, 17 |
| cut off | 1.5 | 1.7 | 16, 28 |

These are single runs at a light load, with the data on a memory disk, as are those below.

## Slow and flapping nodes

Comparing commit times would need load, and a node that leads nothing has none to show that it has recovered. So nodes time their heartbeats' round trips. A starved node's own measurements look fine, as it
sends only while it runs, so it is told the others'. A limit of 100 ms missed a starved node in one seed of 40; it is now 75.

| one node of three | p99 after 10 s, ms | longest wait, s |
| --- | --: | --: |
| 250 ms further away | 21 | 1.0 |
| stopped for 300 ms of each 330 | 22 | 0.3 |
| cut off for 1 s of each 4 | 22 | 0.8 |

## Copying

A copy waited for each chunk of 256 kB. It now keeps one more under way for each 2 ms of round trip. A fixed large window was rejected by argument: on a local network it would only make long syncs, and on a thin link
one batch would outlast the copy's patience. An empty node gets 1 GB from two peers, each over a link of 125 MB/s. The links are proxies, so TCP's own window was not tested.

| round trip | one chunk at a time, MB/s | with the window | p99 meanwhile, ms |
| --- | --: | --: | --: |
| 0 | 133 | 135 | 27 |
| 50 ms | 16 | 99 | 147 |
