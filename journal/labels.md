# Labels: a file says which block is which

## The problem

An import compared a file's text with the manuscript's, and guessed which table, row or paragraph each had become. Ten known
issues were wrong guesses, such as a co-editor's change that went to next month's table. Each fix added a score, and spoiled
other merges: `bugs/UH3` counts 365 that one fix made wrong. No score could be right, since one file can come of two edits.

## What carries a label

| carrier | LibreOffice 7.4 | Pandoc 2.17 |
| --- | --- | --- |
| `w14:paraId` | dropped | dropped |
| an empty bookmark | kept, but can pass to a new paragraph | dropped |
| **a hidden bookmark around the text** | right in 18 of 18 kinds of edit | dropped |
| HTML's `data-stet-label` | dropped | dropped |

Real Word could not be tried. So a label is only ever a help: a file without any is still imported, a foreign one is ignored,
one that recurs is in doubt, and if an unchanged paragraph has another's label, none is believed.

A label is a tag and the block's number in the file. The tag is a hash of the blocks' texts, and not of the stamp, so it says by
itself whether it fits. The manuscript stores nothing. An import stores its file's labels with the version that the file then stands for.

## How blocks are paired

`textdiff.Pair` has one list of rules for blocks, rows, columns and footnotes. Each is a fact, or something that only one item has.

- **Rows are paired, and not tables.** Splitting, joining and moving tables then need no code. That removed more than the scores did.
- **Two texts of a manuscript use their containers' ids** as labels for rows and columns. Paragraphs have none, so a co-editor's change to
  one of two twins can still leave a doubt. That is nearly all that is left of needless refusals.
- **A number is no name.** Headings, captions and first cells that count are compared without their numbers.
- **What was found is passed on.** An import used to compare three times: the two files, the stored text, and the merge. Labels helped only
  the first, so its outline, moves and doubts now go through the others.

## What failed

- *A row's first cell is sure,* as first planned. In a table of 1, 2, 3 it is just the wrong guess of TS1.
- *A block between two sure pairs is sure.* Not if something has moved out of that gap, or its content has shifted by a place.
- *A change that both sides made is safe, even in doubt.* In 2 of 10,000 rounds the two had made it in different rows.
- *Changes that touch conflict.* That refused an edit to a paragraph's last word because the other side had added a paragraph after it. Whole
  blocks now collide only with what is within them. That in turn let both sides exchange two neighbours, each by moving another one; that conflicts again.
- Finding what a file's words have left behind took 224 lines of watching passages. With words compared only within a pair, "typed again
  elsewhere" is enough.

## Numbers

`TestRandomImportsPutNothingInTheWrongPlace` revises a report of like tables, numbered rows and twin paragraphs, on both sides at once.
Its model knows what each revision meant. Refusals are counted against the merges, which are 63% of the rounds.

| | rounds | wrong merges | rounds with a misplaced offline edit, unlisted | refused without a true conflict | rounds that list a doubt |
| --- | --: | --: | --: | --: | --: |
| 1.1, with scores | 2,000 | 4 | 753, including all that moved a block | 7.9% | |
| labelled | 10,000 | 0 | 0 | 0.35% | 0.4% |
| unlabelled | 10,000 | 0 | 0 | 2.0% | 30% |

The rules were mended against those seeds. On 10,000 others, from 100,000 on, and just before the last two small changes, nothing was
wrong either, and 0.41% and 1.9% were refused. A hundred labelled files have the same outcomes after LibreOffice has saved them.

What single rules gave, in labelled merges that were refused needlessly:

| change | before | after |
| --- | --: | --: |
| a section in which nothing else differs is the same section | 1.4% | 0.2% |
| doubting every gap with headings on both sides, which safety needed | 0.2% | 1.2% |
| pairing those headings first, if their number is the same | 1.2% | 0.36% |

The first figures of that table are from 1,000 and 1,500 rounds. `textdiff` is no shorter than it was, at about 2,290 lines: 1,000 of scores and
passages went, and as many came for pairing, doubts, labels and real moves.

## What is left

Without labels, a block that is copied and then changed is taken for its copy, and one that is deleted and written again has not changed.
No text can show either, and the model does neither to a paragraph. Markdown is refused or listed in some cases that a score used to get right, such as three like tables that change places
under numbered headings.

Comments have no labels. A thread's author, words and date identify it, and only undated twins are told by their place.

Rejected: a pin for each export (one takes a book to 1.5 to 4.3 times its floor, and a late edit would never conflict); stored ids for
paragraphs; labels in Markdown, which people read.
