# Reverting an import

## The problem

The only way back from a bad import was to restore the version from before it, which takes all later typing with it.

## What was chosen

**A revert is a merge backwards.** Its base is the text that the import left, one side is the version from before, and the other is the present text. A plain merge refuses nearly
every busy history. So a revert gives up the conflicting changes, in whole words and whole moves, until the merge accepts the rest. It thus does nothing that an import would not.

The design's trial played dense random histories of plain paragraphs, with moves:

| option | histories | refused | revived a deleted word | doubled one | garbled one |
| --- | --: | --: | --: | --: | --: |
| transform the inverse patch past later edits | 2,000 | 0 | 575 | 938 | 237 |
| one merge that skips only conflicts of words | 1,000 | 988 | 7 | 8 | 0 |
| **merge, give up, and merge again** | 1,000 | 0 | 0 | 0 | 0 |

The price is caution. In those histories only 40% of the added words were taken out. In `TestARevertKeepsAllLaterTypingAndDeletions`, which is less dense, 1,290 of 2,038 are.
On a book with 200 changes and 20 later insertions among them, the trial skipped 12. The merge also doubts very short paragraphs: it leaves the word in "One fine day." once "Later." has been added.

## Where the later text comes from

| option | why not |
| --- | --- |
| Store the import's patch with the version from before | Words would stay on the disks where no list shows them, and erasing the version that has them would not erase them. |
| Store a version after every import and restore | It doubles the versions of a program that overwrites a book every hour. |
| **Note the result's digest, and look for a version that has it** | |

The result is nearly always stored already: it is the restored version, or the imported file. One more version is kept only when a file was merged with newer work.
The notes count only with the import's receipt, so an import that failed cannot be reverted. A bare HTTP import of a file that names no version, a suggested file and a restored
passage leave no such version. They can be reverted until the text next changes, and get 409 afterwards.

## Measurements

`bench/features -only versions`, through the command, in ms. One run on a busy machine, with 5, 200, 2,000 and 200 changes.

| | a page | a book | ten books | 250,000 marks |
| --- | --: | --: | --: | --: |
| restore | 31 | 245 | 3,461 | 2,084 |
| revert that, after more typing | 33 | 312 | 4,413 | 3,117 |

Both compare whole texts, and a revert compares two pairs.
