# The owner reads a commenter's edits

## The problem

A commenter could spoil, move and revive other people's remarks (GR7, GR8 and GR9). Only the text of `NAME/comments` says whose those are,
and [an owner never read it](deleting-threads.md).

## Options

Only the last was built, so there are no numbers to compare.

1. **A thread's id names its maker,** as an anchor's does. That needs no reading. But it protects no existing thread, none with a chosen id, and no remark.
2. **Commenters add only whole notes, and readers untangle nested ones.** The documents let a commenter add any text, and this does nothing for highlights.
3. **A deletion leaves a record that readers obey.** It covers only GR9, and the records would need protecting in turn.
4. **The push waits while the host reads the comments.** It covers all three, and threads of any age, and stores nothing new.
   The reading is outside the partition's lock and within the compactor's bounds, and is charged to the commenter. Writers' pushes never wait.

A refused edit would hold up its laptop's outbox. So the refusal names the edit, and the laptop's fallback makes the rest again.

## Cost

Each push of a commenter's remarks or highlights reads the comments and their partition's log from the store, and one manuscript's remarks take turns. [QK5](bugs/QK5-commenters-wait.md) has numbers.
So a highlight is not saved while the comments cannot be read.
