# An archive has one writer, and one place

**The problem.** Drills took running clusters' archives (OT1, OT2, OT23, DR6), as did a copied disk (OT3). Nodes wrote to different places, or
under different keys, and the status passed (OT7, OT8, OT11). The options below were weighed on paper; only the chosen ones were built.

## Who may write

| option | for | against |
| --- | --- | --- |
| A knock decides, as in 1.2 | No flag | One lost request stops the real cluster. |
| **A restored store needs `--take-over`** | No guess | One more flag in a disaster. |
| A lease that is renewed, against copies | Needs no answer | An idle archive never rests: some 43,000 uploads a day at one in 2 s. A start after a crash still waits it out. |
| **A knock at each start, against copies** | An idle cluster uploads nothing, and the answer is an ordinary manifest, which the witness already compares | 4 s more for a cold start. Like a lease, it misses an original that is cut off. |

The first knock was sent as soon as the store had recorded a generation. The simulator showed that it could then make a folder for one that had no name yet,
which read as a whole generation with no manifests.

## Where, and under which keys

| option | against |
| --- | --- |
| Fail the status if nodes differ | Neither archive is whole midway through a change. |
| A command changes the store's setting | The witness needs the place before the store answers, so the flags would stay too. |
| Follow the store's place until every partition's owner wants another | A rehearsal on a copied disk, with its own `--archive`, would begin by writing the real one. |
| Follow it while some running node was given it | Built first. It took silence for consent, so one mistaken node changed the place while the others restarted. And a refused copy's flags counted (QJ1). |
| **Write only where some node's witness has compared; change when the nodes say that they agree** | One announcement a second from each node. |

A rolling change waits for every node in service, or for most if the old place has failed for 30 s. After a full stop most are enough, so that a rehearsal can run on two disks of three.
Two paths are one place only if a node finds an object that the other has just put there. A listing would not do, since a copy of an archive has the same (QJ4).
