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
| **A writer drops them, with an ordinary edit** | A thin laptop cannot tell, so nothing is dropped while pins are cold. |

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

## What is left

Text that stays moved needs its slot. 5,000 moves of random words, with no rewriting, took 30,000 characters from 5 kB to 89 kB. Only a fold would help there.
A closed laptop's last moves stay until it next writes, and so do all moves of text that one has rescued from a deletion.

A drop takes three passes over the runs. It is tried once under each cut, in a step that moves or deletes a passage, and never for a key.
