# BE2 (open): mending a tie leaves behind the work of a co-editor who has not seen the move

**How it shows.** With `ParagraphEnds`, Ben's new paragraph is logged and then moved. Ann goes offline between the two, or Ben is cut
off just as he sends the move. She comments on that paragraph, and deletes from it. Her comment loses its words, and what she deleted
is back. What she types there stays, beside the paragraph. The gap is a round trip, plus the time that Ben's backlog takes to send.

**Cause.** The text has no move, only a deletion and an insertion.

**Not fixed.** [BE1](BE1-a-move-undid-a-co-editors-work.md) closed the gap for co-editors who stay online. To close it for all, the text and its
move would have to be one entry, but a push holds 32 KiB, and a confirmation comes between them after any cut. Changing the unsent edit
itself could fork the stream, since an earlier push of it may be on its way. The fix for KN10 stays: that bug shows in half of all
such meetings, and this one needs such a meeting and an outage within the gap.

**Test.** "a comment and a deletion hold, if their writer left…" in `web/test/paragraph-ends.test.ts`, marked as expected to fail.
