# Where a half-written comment lives

## The problem

Three bugs were found by hand. With the selection scrolled away, or in a code block, pressing Comment opened no box, and the remark
replaced the selected text. A half-written comment vanished when the panel opened or a thread was resolved, and left a highlight. And
Ctrl+Z took a comment's mark off, so that the thread said its text was deleted.

They had one cause. Pressing Comment put a mark in the manuscript, the box was drawn only if that mark was found on the screen, and
the typed words were the state of the box.

## Options

| | |
| --- | --- |
| Keep the mark, and move the words out of the box | The anchor follows every edit for free. But co-editors and exports see a highlight with no comment, for good if the tab is closed. |
| Sync drafts in `NAME/comments` | They would follow a person between devices, and everybody could read them. |
| **Keep all of it in the browser** | Chosen. Nothing is shared until it is posted. |

## The decision

A draft is a thread's id, its quote, the words, and for a new thread two offsets, in `localStorage`. A decoration draws its highlight.
Cards only show drafts, so they can come and go. A reply whose thread is deleted starts that thread again. The box is drawn whether or not
its text is on the screen, and takes the focus in the same task as the click, before another key can arrive.

The offsets follow each change and move while the page is open. After a reload they are checked against the passage's first 200 characters, and
otherwise the nearest passage with those words is taken. That is a guess, but the writer sees the highlight before posting.

Posting sets the mark as an edit that cannot be undone. The alternative, one undo across two manuscripts, would let Ctrl+Z delete a thread
that somebody has already answered.
