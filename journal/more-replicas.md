# More replicas

## The problem

The number of replicas was part of a cluster's identity. So whoever outgrew `stet serve`, or wanted to survive two failures, had to stop, back up and restore.

## What a trial showed

Forty-one lines kept the founding number in the identity, and let a layout have more homes. The groups then grew by the code that replaces a node.
On real processes that paused saving for 5.8 s at the one restart, and for at most 0.45 s afterwards. It had met no faults.

## What the trial lacked

**An old disk from when the node was alone.** A replica asks its other members before it believes its disk. A sole voter has none, so it would serve
last month's text beside the real group. Nothing on such a disk can know better, so the knowledge must come from outside.

| option | |
| --- | --- |
| Add nodes, and then raise the replicas, as the trial did | In between, the only copies are spread over the new nodes. Then every node has had a disk on which it is a sole voter. |
| Make every sole voter ask the other nodes | A store with one replica on several nodes could not start while any is down. |
| Refuse to start the founder with `--peers` once the cluster has grown | The old disk does not know that it has. And a power cut would keep a sound node down until somebody changed its flags. |
| **Add the nodes in the same layout, and then give the founder `--join`** | Only the founder has ever been a sole voter, and its command line says that there are others. |

Until it has `--join`, the founder waits half a second at each start for a peer to call, and `stet status` fails. So the gap is an old disk, in that time, while no peer can reach it.
With an archive, the witness refuses that too. The price is that a store with one replica that has ever had a second node cannot grow.

**Even numbers.** One voter that became two would stop if either failed, for as long as the third was not started. So learners are promoted in pairs.
The rule that keeps a zone from having half of the voters also forbade the step from three to four in three zones. A pair passes through that in two ticks.

**A mistyped address.** My first command took any. A tester named two nodes that did not exist: it succeeded, and after its next restart the founder waited for them for ever.
Nodes that wait to join now announce their addresses, and the command refuses one that it has not heard, or cannot connect to.
If a new node is lost before it has copied anything, start an empty one at its address, or start the founder once with `--trust-disk`.

**Who is alone.** Draining, repair and the comparing of clocks read that from the flags. They now read the newest layout.

## Tests

`TestReplicasAreRaisedAmidFaults` is the store's random histories, with every fault, from one replica and from three. Disks forget only once the groups have grown,
since one replica promises nothing about that. At first its operator started the new nodes only once the command had answered, and 2 seeds of 1,000 hung:
the founder crashed in between, and waited for them. The command now demands that they run first, and so does the story. `TestServeGrowsIntoAClusterInPlace` follows the manual on real processes, with the old disk.

## Not done

`stet serve` has four partitions, so a fifth node leads nothing. Replicas cannot be lowered.
