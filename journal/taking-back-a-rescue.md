# Taking back a rescue

## The problem

A move's Keep cancels a co-editor's concurrent Hide, which then leaves no trace. If the move is undone ([EG11](bugs/EG11-undone-move-cancels-a-deletion.md)) or
rejected ([LP4](bugs/LP4-a-suggested-move-outlives-a-deletion.md)), deleted words stay.

## The options

| option | outcome |
| --- | --- |
| An entry that withdraws a Keep | Designed, and not built. A late Hide must be able to tell which Keeps were withdrawn, so cuts could no longer merge Keeps while a pin is held, and each cancelled Hide would list its rescuers for ever. Bounding either list takes a count that decides whether text lives. The lists are also split among a shelf's layers, so no replica can count them all. |
| A mark that goes with every Hide, and that its undo removes | Rejected on paper. It costs an edit for each Backspace, and covers co-editors' typing, which would then be deleted. |
| The later laptop records the rescue in a mark | **Built.** No format changes, and an older reading stays as it was. |

The last had been rejected once, since the deleter may undo without having seen the record. The mover's undo would then delete what nobody wants gone. So each undo of a deletion now leaves a mark
whose key only that replica writes. No race can lose that.

Text is hidden again only if all of these hold, and otherwise it stays:

- Its moves are just those that the deleter had seen.
- It reads as it did when it was saved, [marks and all](bugs/QV3-an-undone-move-deleted-what-was-wanted.md).
- The deleter has not restored it.

The new Hide has the weakest claim, so the deleter's undo beats it in any order.

## What failed

- Comparing the moves of the slots that really show the text. A move into a passage that had been moved earlier then counted that one as seen: 2 of 2,000 histories.
- Hiding after each step of a Reject. The marker goes back first, and the words then no longer read as recorded.
- Leaving the record on text that stayed, because it had been edited, or pasted in its old place. A later undo of something else could then hide it. The record now comes off.

## Costs and gaps

Each undone deletion leaves one mark for as long as its text lives, and a later deletion there by the same replica writes one removal. A record has a 32-bit hash of the words.
As with any mend, there is no record if the later laptop may not edit. The words then stay.
