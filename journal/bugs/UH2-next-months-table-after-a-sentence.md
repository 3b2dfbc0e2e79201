# UH2: a change goes to next month's table if a sentence follows the heading

**Found by** a tester of [UA1](UA1-a-change-went-to-next-months-table.md)'s fix, on real processes. That fix did not cause it.

**How it shows.** A file changes May's table, and adds one for June that reads as May's did. A sentence stands between the heading and the table, or the captions are not headings.
Ben's saved change or offline edit in May goes to June. The import succeeds, and lists nothing.

**Cause.** `keepTablesInPlace` leaves out a later section's tables only if the block before the table is a heading. Otherwise it sees two, notes no doubt, and text alone decides.

**Fix.** That of [UH3](UH3-a-changed-table-stayed-with-its-number.md): a like table has the old one's place, so the merge is refused.

**Test.** `TestNextMonthsTableIsToldApartAfterASentence` and `TestAMergeIsRefusedOnlyIfALikeTableLeavesADoubt`, in internal/convert.

**Still open.** An offline edit or a comment follows the table's text to June. The same file results if the old table is put under a new heading, and a new one takes its place.
`TestAnOfflineEditStaysInItsTableWhenALikeOneIsAdded` has both readings, and is expected to fail.

**Tried.** Leaving out a later section's tables after any block, not only after a heading. That mended 11 offline edits in 5,774 random files. It was not kept, since it only picks the other reading:
an edit in a table that a file has not changed would then go to a new one before it.
