# Ranking a move of text that was moved before

## The problem

Three things must hold. A move beats the one that held its text. Of two moves that have not seen each other, the smaller wins. And an undo leaves no trace.
Release 1.2 had the first two, since a move released all earlier ones. [The new editing rules](what-writers-mean.md) had the first and the third: a move claimed no larger
a size than the one before. So two moves of a paragraph that had grown both claimed its old size ([QD5](bugs/QD5-smaller-move-loses-or-is-torn.md)).

## The options

Only the last was built. The others failed on paper.

| option | what goes wrong |
| --- | --- |
| Release the earlier move, and have the undo make it again | The new move has the old, small size, and beats a co-editor's (EG12). |
| Move the earlier move's slot | It serves only if the passage has all of that slot's text. |
| First move the text to where it is, with its new size | Two more slots and a fence for each move. The slot must stay in the earlier move, and the gap after it must not. |
| Rank by the old size, then by a count of moves, then by the true size | Whoever moves twice beats a smaller move. |
| **A move names the one that it succeeds, and ranks by a list of sizes** | It changes a rule of merging, and the name of such a slot. |

`text/move_rank.go` has the rule. The edit names its predecessor by a range that covers nothing, which no earlier release wrote, so the protocol's bytes and old readings are unchanged.
A move that is no larger than all before it is stored as it was. Any other takes two more numbers, and one for each size that it inherits, up to 16.

## What failed

At first a move inherited only the *smaller* sizes. A move of 6 then lost to its own predecessor, 6 8. Three of 2,000 random histories showed their writer a wrong text.

## What is left

A passage that holds all of an earlier, smaller move takes that move's slot as it is. A larger move that takes only a part of the same words still wins those.
