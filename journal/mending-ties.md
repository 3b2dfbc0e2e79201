# Mending ties by a move

## The problem

Ann types at the end of "One" while Ben presses Enter there and types. Both insert after the same character, so their stamps decide, and half of
the time her words end his paragraph ([KN10](bugs/KN10-typing-at-a-paragraphs-end.md)).

Release 1.1 had the later laptop take its passage out of its outbox and type it again elsewhere: a *swap*. That is safe only for edits that the log
will never get, so pushes had *guards*, by which the owner dropped one that a co-editor had overtaken. Together they took about 600 lines in five packages. They were off by default,
did not run in Go, held back saving, and caused bugs of their own. Two were still open. A restored disk lost the passage (BG2), and a copied one doubled it (BG5),
because one number in a laptop's stream could stand for two edits. In 5 runs of 10, a swap also emptied the returning writer's report of what had changed.

## The choice

Moving logged text had been tried first, and it [left co-editors' work behind](bugs/BE2-a-move-leaves-an-absent-editors-work-behind.md), since a move was then a copy.
Now characters keep their identity through a move, so that objection is gone. No edit ever changes, and the owner knows nothing of ties.

Of two concurrent insertions, exactly one laptop reads the other's while its own is in its outbox. It looks after each delivery, and before each of its own
entries. `text.Doc.Crossings` finds where new text lies beside unsent text, and `internal/replica/ties.go` decides which words to move.

| option | outcome |
| --- | --- |
| A rule in the engine: a new block names the character that it goes *before* | In a model it misplaced no word. But it took nine rules in the core, and the marks of late moves stopped at such a block. Not built. |
| Finding crossings in the plain reading order | Rejected on paper. A moved paragraph then counts as new text, and words that were typed at its end would be moved out of it. So a crossing lies within what one slot holds. |
| Mending only while the laptop's own edits are unlogged | Built first. It missed a laptop that sends before it reads, as it must when it has an unconfirmed grant. See the middle columns. |
| Also rebuilding the text as it was just before the laptop's own first entry, when an answer has both that and a cut | **Chosen.** It costs one more rebuilding of the text, only then. |
| Always moving the words to just before the new block | Built first. If a co-editor had also moved either block, that was the end of some third one. The words now go back to the character that they were typed after, if a move has taken that to another block. By itself, that took the fourth row from 144 and 250 to 83 and 209. |
| Taking the nearest *old* record for the character that they were typed after | Wrong. What is old to the mender may be text that their writer never saw, and three writers misplaced a quarter more. It is the nearest record that the words outrank. |
| Moving the words as a writer would, with all hidden text in and after them | Wrong, and found by random moves in the editor. A laptop read a cut before its paste, and mended words that were left among the cut text. The mend was the smaller move, so it held that text and scrambled the paste. A mend now ends with its last character, and leaves words that follow older hidden text. |

## Figures

Writers add letters and blocks at the ends of a few blocks, and do nothing else, so ties are as frequent as they can be. A letter is misplaced if it ends
in another block than the character that it was typed after. Each row has 2,000 histories, and 21,000 to 25,000 letters.

| misplaced letters | two writers: no mending | first version | now | three writers: no mending | first version | now |
| --- | --: | --: | --: | --: | --: | --: |
| syncs only | 5,309 | 37 | 37 | 7,923 | 81 | 81 |
| with cuts | 5,324 | 305 | 25 | 7,948 | 445 | 79 |
| with laptops that send and hang up | 5,367 | 105 | 105 | 7,933 | 206 | 205 |
| with cuts and moves of blocks | 5,196 | 410 | 83 | 7,713 | 575 | 209 |
| with cuts, and laptops that send and hang up | 5,334 | 1,226 | 418 | 7,959 | 1,617 | 608 |

    go test ./internal/lab/player -run WrongBlock -v -ties 2000

## Two more rules

A snapshot has no order, but stamps still say whether words have passed over a marker. They cannot say whether the marker's writer saw the words, and meant to split there. So
a marker that is put before words leaves an unseen removal on the first of them, which a cut keeps only while an older pin lasts. With that fact:

1. A laptop that finds its text in a snapshot mends it too.
2. Words go back before the first marker that they have passed over, even if that is older than the crossing. A co-editor used to mend them part of the way, and as the smaller move that beat the right one.

| misplaced letters | two writers: before | rule 1 | both | three writers: before | rule 1 | both |
| --- | --: | --: | --: | --: | --: | --: |
| syncs only | 0 | 0 | 0 | 54 | 54 | 18 |
| with cuts | 0 | 0 | 0 | 46 | 46 | 10 |
| with laptops that send and hang up | 55 | 55 | 6 | 148 | 148 | 28 |
| with cuts and moves of blocks | 42 | 42 | 42 | 104 | 104 | 71 |
| with cuts, and laptops that send and hang up | 371 | 138 | 27 | 546 | 261 | 101 |

Enter within a paragraph costs one more edit. The rule in the engine was again not built: its model still clashes with moves.

## What is left (BE4)

- The later laptop may not edit: it is leaving, or its token may only comment. At first a commenter did mend in a manuscript of comments, where it may type.
  The owner refused the move, and none of its later comments was saved. An answer now tells it.
- The words follow older text that is hidden, as when the new block's writer has first deleted the paragraph's last word.
- The last column, whose cases were not sorted.

A mend costs a slot. Words that are moved keep any format that they had from the other paragraph's marks, which a swap took off.
