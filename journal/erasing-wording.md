# Erasing the words in a node's attributes

## The problem

A cut erased a hidden character's letter, but not its inline note or its image's description ([GR15](bugs/GR15-words-in-marks-outlast-erasure.md)).
Those must go within `--erase-within`, and yet come back with an undo or an offline move.

## The options

Only the last was built.

| option | what goes wrong |
| --- | --- |
| The deleter removes the marks, and a mend sets them again | A laptop that learns of its edits from a snapshot writes no mend, so the note is lost. |
| A Keep is followed by ordinary marks | They beat a co-editor's offline change of the note, even where nothing was erased. |
| A cut leaves a hash, which the Keep explains | A short value can be guessed from its hash. |
| **A cut removes the value and leaves a flag, and the Keep carries the value** | It is exact only while every Keep has the same value. |

The value that comes back has its character's own stamp, so any late mark beats it. A laptop remembers, in memory, what a cut erases. So its undo has what co-editors had written by then.

So cuts erase only while no pin is older than the last change of any wording, which the ledger records. A mark that comes in the same entry as its character is no change.
Keeps of release 1.2 carry nothing, so the upgrade counts as one. To judge each character by itself would erase more, but a thin laptop cannot tell what a cold pin has seen.

On a shelf the value is in the layer that wrote it, and in each plane above. The cut thaws that one block, changes it with the code that replicas use, and slices it again.

## What failed

The first rule passed 150 random histories. In 2,000 more, five of eight shards stopped at a shelf that differed from a replica. A forged mark spanned a closed character whose wording was erased, and
the next cut took that mark off the one character. A layer can only give such a character the newer writes of the gap before it. Now any mark of the key ends its flag.

At first every cut erased, and a Keep brought back what its writer had last seen. The replay said so too, so no random test objected. A tester showed that this [took back saved changes](bugs/QV1-a-cut-took-back-a-saved-change.md).

A cut that was pasted after a restart lost its image's source, since the new engine remembered nothing. The paste now supplies that (`TestThePasteOfAStoredCutBringsBackErasedWording`).

## The cost

A Keep is longer by its wording. A cut takes one more pass over the runs, if the text has such attributes and any Hide or Keep. A shelved cut that erases something rewrites all the layers of that block. None of these was timed.
