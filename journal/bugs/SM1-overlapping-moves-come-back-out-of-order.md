# SM1: suggested moves that overlap can come back out of order

**Found by** the random histories of the laws.

**How it shows.** Two people, apart, suggest moving passages that overlap in part. After Reject all each letter is there once, but some can be
out of order, or in another block.

**Cause.** Each struck copy is typed at its passage's start, and the other's move can carry it off, or land on either side of it.

**What was tried.** In books of four short paragraphs, with up to two edits each, 9 of 100 histories broke it. Four rules were added: a move's
rank counts only moves of its own words; of two that overlap, the smaller goes back first; passages go back in their copy's order; and text
between two pieces that another move has parted stays. Then 4 of 100 did, and 5 with lists, tables and notes. The generator had been rewritten
in between, so the figures compare only roughly.

**A second attempt** had Reject release the words in the engine, as an undo does, so that they return to their stored place. The slots bore their suggestion's name.

| Reject | of 100 histories, broken in prose | with lists, tables and notes |
| --- | --: | --: |
| cancels the whole move | 1 | 5 |
| releases only the words that it names, and moves them too unless just copies and returned words part them from their own copy | 1.5 | 1.5 |

Cancelling also takes back what was typed after the moved words, such as the next suggestion's copy. Releasing broke three things that one writer can do alone. Breaks are copied and not
moved, so words that go by their stored place can end on the wrong side of one that goes by position. Words typed in the struck copy lost their place. And after an undo of the Reject, the undo
of the suggestion did nothing. That is worse than the bug, so it was undone.

**Still open.** A suggested move would have to move its breaks too, so that all of it can be cancelled.

**Test.** It is marked in `web/test/laws.test.ts`.
