# Dropping moves

## The problem

Each move left a slot and marks for ever ([KN109](bugs/KN109-moves-and-terms-stay-for-ever.md)). A move releases no earlier one, so that an undo can put its text back.
Three parties can still need a move that holds nothing: a writer who may undo its successor, a laptop that has not seen that, and one that can type in its deleted text.

## The options

Only the last was built. The others failed on paper.

| option | what goes wrong |
| --- | --- |
| A cut folds moves into the stored order | Every cut has an older pin, whose edits name ranges of the old order. Both orders would have to merge. |
| A slot closes as hidden text does, and a late edit opens it again | A late undo would have to cancel a newer write, which a shelf's layers cannot hold. |
| A cut drops what no pin can reach | Its numbers would depend on pins, which a history does not list and a thin laptop lacks. No cut knows what can be undone. |
| **A writer drops them, with an ordinary edit** | A thin laptop cannot tell, so it [asks the service](#while-pins-are-cold). |

The only new rule of merging is that a slot can be deleted. It keeps its rank as a tombstone, so a late move that succeeds it ranks as before, in any order of delivery.
The same edit releases its pieces range by range. A release of the whole text would have been shorter, but would put every dropped move on every character.

`text/move_drop.go` says which moves are spent. A co-editor's move is final once the ledger lists a newer writer for that laptop.

## What failed

- **Keeping all that an undo stack can reach.** A program's step groups 5,000 moves. A stack now cancels its last 200, and moves older ones back by position.
- **Judging by the pins that the text keeps.** Edits then depended on the policy, and five of the player's random tests failed. It goes by the cuts that members hold.
- **Counting a spent slot as something held.** Moves of chapters wrap each other, and each drop peeled one layer.

Bytes of a text of 1,190 characters in 30 paragraphs, with a drop and two cuts after every 100 moves:

| moves | after 1,000 | after 5,000 | after 10,000 |
| --- | --: | --: | --: |
| of paragraphs | 924 | 878 | 914 |
| of chapters, a layer at a time | 8,176 | 24,194 | 32,902 |
| of chapters, whole trees at once | 4,735 | 7,535 | 6,139 |
| of words, while the text is rewritten | 1,973 | 2,154 | 2,149 |

## While pins are cold

A thin laptop has forgotten the deleted text that only an absent one sees. A move may hold nothing else, and what that laptop has typed there belongs at its slot.

| option | verdict |
| --- | --- |
| The thin writer drops what seems spent. | Ten lines, and every reading is still the replay's. But the absent laptop's edits then read otherwise than with a hot pin: in 32 random histories, before the run stopped at about 150. |
| The service *dissolves* moves, with a new kind of edit. This was the design. | Its spike kept CP4 at 3.8 kB through 24,000 moves, where 12,000 had taken 57.6. It needs a second rule in the replay and in the format, for ever. The service cannot know what a writer may undo, so each move's undo would end with a grace. |
| The service writes the writers' kind of edit. | The same about undo. And every checker and every adoption would meet edits that no laptop has made. Not built. |
| Each cut lists the moves that the cold pins need. | That depends on which moves are final, and takes a thaw at every cut. Not built. |
| A writer remembers what each cut makes it forget. | It cannot for an import, or after a restart. Not built. |
| **The writer asks, the service looks with every pin, and the writer drops.** | One message each way, and no change to what is stored. A lost one only puts a drop off. |

The writer says which of its own moves it may yet undo, and drops what both it and the service take for spent, one cut later. An import ends before its answer comes, so the next import is given it.
An inquiry costs a thaw. So a writer asks only once there is a new move that seems spent for each 64 KiB of the text's weight, and at most once under a cut.

The new random histories compare all waiting edits with and without each drop. They found two faults that hot pins had too.

- **Late text can land after a spent slot,** since it passes over all that is newer. The move that held that gap was dropped. It is now spared, as one on a retention root was.
- **A mend could give text back to a spent move** (RT1). It released a returning writer's new paragraph from the last move alone, so a drop that it had not seen changed where that stood: in 12 of 21,899 drops by a thin laptop.
  [The mend was at fault,](attacking-returns.md#rt1-the-mend-was-wrong-and-the-drop-only-showed-it) and now takes the paragraph out of the earlier moves too.

The book of steady length was run once with a laptop away throughout (`-steady-actions 100000 -steady-away`, 34 minutes).

| thousands of actions | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| kB, one round later but for the last | 36.4 | 37.5 | 36.4 | 40.5 | 38.7 | 37.1 | 39.9 | 40.3 | 40.2 | 38.6 |

**That test fails, narrowly:** it had 34,901 bytes after exactly a tenth and 38,643 at the end, which is 10.7% more, where it allows 10. Neighbouring rounds differ by 4%, but there is a drift of about 3 kB, which was not traced.
Terms are 0.6 kB of it. The rest may be the ledger's 1,000 receipts, whose numbers get longer. In the player, a text with one away never has more slots after its twentieth move than before.

## What is left

Text that stays moved needs its slot. 5,000 moves of random words, with no rewriting, took 30,000 characters from 5 kB to 89 kB. Only a fold would help there.
A closed laptop's last moves stay until it next writes, and so do all moves of text that one has rescued from a deletion.

A drop takes a few passes over the runs. It is tried once under each cut, in a step that moves or deletes a passage, and never for a key.
