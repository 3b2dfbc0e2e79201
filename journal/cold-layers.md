# Cold layers

With its marked text revised, the hard book took 4.8 times its floor with one laptop away, and 51 times with 30. A cut then took 3 GB. Most of those bytes were
coding and not information: a snapshot tells every pin's history in one stream, and nothing in it is predicted from the text that replaced it.

A *shelf* stores the present text once, and a *layer* for each pin, coded given the text above it. [A first version](../experiments/layers-by-character) showed that this is exact.
This entry is about building it with moves, Hides and Keeps. [Dividing the shelf](dividing-the-shelf.md) has the times, and [coding a layer](coding-a-layer.md) the model.

| kB (× floor), by `bench/shelf` at full size | 1 away | 3 | 30 |
| --- | --: | --: | --: |
| the hard book in release 1.1, which has no Hides | 1,927 (4.8) | 5,166 (12.9) | 20,249 (51) |
| the first shelf, likewise | 832 (2.1) | 1,451 (3.6) | 3,336 (8.3) |
| **this shelf, with Hides and in 11 blocks** | **867 (2.2)** | **1,597 (4.0)** | **2,979 (7.4)** |
| revised prose in release 1.1, by its `stetlab replay` | 3,039 | 7,010 | 25,778 |
| **on this shelf** | **1,544** | **3,188** | **9,546** |

No exact design can go below about 4.0 times the floor with 30 away. In a typical cell, the places and lengths which that bound counts are 45% of the bytes, and the characters' stamps 23%.
**The hard book's figures rest on its revisions being copies.** Its layers would be 2.4 times as large without that; plan on the prose.

## Where an edit is applied

| option | |
| --- | --- |
| Each edit in the layer of its own cut, as the first shelf did. | That takes edits in the order of their cuts. Hides and Keeps need the log's order, and a Keep can lift a character through every layer. It also accepted a forged edit that named text logged after it. |
| Thaw the edits' pins, apply, and slice again. | When 30 laptops return in one window, that is the 1.1 GB state again. |
| **Apply them to an *outline*:** the layers' records, joined, without formats or content. | `Doc.Apply` is then the only code that knows what an edit does. Whatever marks and content the outline ends up with are new, and go to the layers of their cuts. |

## How formats are held

The first shelf had a sorted set of writes for each character, so 100,000 nested comments needed 10^10 steps. Runs would not have helped that, and hardly help the hard book, which has about
one change of format for each character. A layer has a list of *changes* instead. Joining, lifting and restricting are each one sweep, and "is a root needed?" is "did the dropped stretch change anything?".
A test that lays 100,000 nested comments, types 100,000 times under them and removes them all late spends 10 s in three cuts. The replica beside it spends 11 s just applying those edits.

## What had to change in the rules

A layer must not depend on what happens above it. Five things did. The first four were found by reasoning, and the last by the random histories.

| what | the remedy |
| --- | --- |
| A cut dropped a release at once. But its piece may go on over tombstones that only a layer has. | A release is kept while a pin lies between it and its piece. |
| Aliases were listed in the order that they came. | A cut sorts them. |
| A late Hide of a closed character raised its replica's latest generation, which a replica without that pin cannot know. | Closed characters do not count. |
| Such a Hide also restarts the character's grace, which later cuts count. | A cell says when the grace began. Rewriting it at the next three cuts would have made a return four times as dear. |
| A Keep was dropped once its writer had a later one, which may be in another layer. | It is also dropped under any later Keep that no Hide from its pins can list. That does not depend on who wrote it. |

## The digest

Replicas keep different pins, so a shelved cut's digest covers only what no pin changes. Hashing the snapshot without pins was simplest, and was built first. But each replica then compacts twice, and the
service has to build the whole top at each cut. A polynomial hash can be joined from the blocks' own, and a replica computes it in one pass without knowing the blocks.
It says nothing about the pins, and would not stop a forger. So every cell is read back when it is written, and every thaw at a cut is checked against the digest.

## What was checked

The engine's random histories take each cut on a shelf too, with blocks of a few characters. At every cut a random subset of the pins, all of them, and a follower thawed within the window must each give the very
bytes that a replica has. Half the time the history goes on from the thawed state, so the replay judges that. Six planted flaws are each caught within four histories.

The first 1,000 histories passed, and a run of 2,000 found two bugs. After those were fixed, 3,000 more passed. At full size, with 1, 3 and 30 away, the hard
book's shelf thaws to the bytes of a replica that kept every pin.

- A second Hide put a grace back to just where it had been. The fate looked unchanged, so its cell was left, and went on counting. The shelf would have closed that text a cut before the replicas.
- One was older than the shelf. While a cut ran in the background, text that only an unsent Keep showed could be without a name, and typing there went to the start of the manuscript.

## Misses

| kB | floor | release 1.1 | one snapshot with Hides | the shelf |
| --- | --: | --: | --: | --: |
| a copy edit, 10 away | 143 | 244 | 247 | 216 |
| 100 away | | 252 | 253 | 221 |
| 1,000 away | | 276 | 248 | 215 |
| the typical book, a laptop away | 166 | 243 | 284 | 268 |
| the paper, 1,000 visitors | 23 | 51 | 51 | 49 |

The copy edit's figures for release 1.1 include the ledger, which is about 33 kB with 1,000 away. The other columns do not.

**The copy edit** takes 1.5, 1.5 and 1.5 times what it does with nobody away, before the ledger. The aims, with it, were 1.25, 1.4 and 1.6. They were set from another script, on which 1.1 took 1.34 and 1.5; on this one it takes 1.70 and 1.76. It replaces 17,000 short phrases in random order. The places and two
lengths of those, and which of ten pins each follows, come to about 17 bits each, which is all that 1.25 allows. Their stamps take the rest, and need at least 7 bits more, to say in which of 100 passes each was made. Every phrase starts and ends at a word, so coding
from the letters might save 5 bits. That is ruled out, since a recovery rebuilds layers from a log whose letters are erased.

**The typical book** is 10% over release 1.1. The sizes of Hides, and which pieces share one, are a quarter of its layer's cells. [They cannot be dropped](what-hides-cost.md).

**A converted snapshot** has lost the writes that were overwritten, which the coder would have predicted from. The hard book with 3 away converts to 1,879 kB, and not 1,597.
With 30 it is 4,216 kB, and takes 28 s and several GB, once, since the snapshot has to be loaded.
