# The feed

## The problem

A search index could only list the whole library again, or take webhooks, which are lost while it is down for long.

## What was chosen

**The feed stores nothing.** The store can already list the files of a group that were written since a position. A cursor is one position and one history for each group.
So it lists states and not events: at least once, with a revision that rises for each manuscript, and in no order between them.

| option | why not |
| --- | --- |
| A log of events, with or without patches | Each keystroke would pay for it, cursors would expire, and patches would keep deleted text. |
| Reading the partitions' logs | It would be seconds sooner, but those are soon trimmed. |
| The list, ordered by `changed` | Clocks differ, a deletion leaves no row, and a restore sets the times back unseen. |

The price is the delay until a file is written, which is at most 40 s.

The design's trial left out files that had only been trimmed. That can lose a write: a file is listed by its last change, so a write and a later trim can fall on either
side of a page's end. Those files are now listed too. A page also stops taking groups at 1,000 rows, and takes them in random order, so that a busy one starves none.

## Measurements

| | |
| --- | --- |
| The design's trial, 24 partitions | a cursor of 352 characters; changes showed within 25 s; an empty poll took 1 ms, and 500 books 18 ms |
| `stet serve`, 4 partitions | a cursor of 72 characters; an empty poll takes 0.5 ms, and 2,500 books 54 ms in three pages |
| 100 edits, and then `kill -9` | the old cursor listed all 100, at the revisions that their calls had answered |
| a restore of that cluster's backup | the cursor got 410 |

`TestAFollowerOfTheFeedEndsWithEachLastRevision` follows through calls that are cut off, restarts and a restore.
