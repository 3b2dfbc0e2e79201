# Which block of a version is which

**Question.** A version has no ids of characters. How does a comparison know which paragraph has become which, so that restoring one change leaves a co-editor's beside it?

**The problem.** [A restore takes one side of each pair](restoring-what-was-shown.md) of paragraphs, so whatever shares a pair is undone together. Paragraphs were a pair if one diff of the whole text
had kept a word of one in the other. That diff takes a word from wherever it fits. With "The dog slept.¶The red fox" and "The grey fox", it took the dog's "The", so both were one change.
In a table, where cells read alike, it did so all the time. Three more diffs, for moves, for what is shown and for a selection, each had an opinion of their own. That was [ED1](bugs/ED1-a-restore-undid-work-beside-it.md).

## The rule

One function, `keptPieces`, says which letters are which. Pairs, moves and selections all follow from it. It uses facts where there are any.

| what | how it is known |
| --- | --- |
| a cell, a row, a column | by the ids in its path; words never tie two cells of a table that both readings have |
| what has moved | by the stored order, as before |
| which of two swapped passages has moved | by the move that holds each, of which a version now keeps a checksum |
| any other block | it has one counterpart, the most alike that keeps the order |
| a split or a join | by words that pass to a second block: four in a row, or fewer if nothing beside them was replaced and they end their block or are unique |

A row or a column that one reading lacks is a thing of its own, and ties nothing that crosses it. The result is then mended by the code that mends merges, so a co-editor's new row follows a restored order of columns.

## Options

| option | why or why not |
| --- | --- |
| Ids on every block | Exact. But each paragraph would grow, and no stored book has them. |
| Fold a map from each version's characters to the present ones at every cut | Exact. But each cut would work for each of up to 500 versions. |
| `textdiff.Pair`, which imports use | It pairs across moves by words, and so takes text that was deleted and typed again for a move. That was [QG1](bugs/QG1-a-move-was-guessed-from-words.md). |
| Compare each block only with its counterpart | A split paragraph's first half then looked new, and restoring it doubled the words. |
| **The plain diff or that, whichever has fewer edits** | Chosen. |

## Figures

In 3,000 random histories on six paragraphs of Newton's *Opticks*, Ann deletes or moves one, and Ben edits its neighbour with words from the same pages. Ann then restores hers. These count the restores that touched Ben's edit.

| Ann | Ben | histories | before | now |
| --- | --- | --: | --: | --: |
| deletes | changes a word | 387 | 11 | 0 |
| deletes | changes the first word | 397 | 58 | 4 |
| deletes | adds a sentence at either end | 715 | 340 | 47 |
| moves | any of those | 1,501 | 975 | 0 |

The 51 that are left look like joins: his new words repeat a phrase of hers, or a word that so short a text has only once. Of 2,000 splits and joins with up to three changed words, 3 are shown as two changes, where 1 was.

| processor time for 2.2 million characters, once, on a crowded machine | before | now |
| --- | --: | --: |
| comparing, with 10 changed words | 0.7 s | 1.0 s |
| with 1,200 | 1.1 s | 1.5 s |
| with 20,000 | 1.7 s | 2.1 s |
| restoring one of 1,200 | 1.1 s | 1.4 s |
| comparing one paragraph with 2,400 that were split from it | 1.9 s | 2.8 s |

## Wrong guesses

- **The lighter of two swapped passages has moved.** Ann moved a long paragraph past Ben's short one, so his was "moved and reworded", and restoring it took his word back.
- **The depth of moves says which.** A paragraph that leaves a chapter which was itself moved last year has the same depth before and after. The move's name does not.
- **The diff that keeps more words is right.** If Ben typed "all day", and Ann's deleted paragraph had those words, the wrong one kept more. Counting the places that differ cured it.
- **A selection can have its own diff.** With the new pairs it lost a word in one of 600 random histories, by matching line breaks in its place. Making it always start from the shared words was wrong too:
  it then paired other spaces than the comparison had shown, and "One, two, four" came back as "One,two,  four". It now uses the diff that was shown, unless that passes over shared words.

## What is left

The texts alone cannot tell some histories apart, and the comparison then shows the simpler one. If Ann deletes "The old dog.¶" and Ben makes "The old fox" of "The red fox", that is one deletion.
A new paragraph just where one was deleted is shown as its replacement. A restore of words that were moved and then changed takes back both, as it shows.
Rows that come and go under one merged cell are restored together.
