# XD3: an offline edit went to next week's table

**Found by** a tester of [UH3](UH3-a-changed-table-stayed-with-its-number.md)'s fix, on real processes. That fix caused it.

**How it showed.** A file changed two cells under "Week 1", and appended a "Week 2" from the same form. Ben's offline edit in Week 1 landed in Week 2, and nothing was listed.

**Cause.** Under headings that differ only by a number, the table closest in content was taken for the old one. But a form's next copy is often closer to its former text than the one that has been filled in.

**Fix.** That choice is undone, so a table stays with its heading. The refusal of a contested merge stays.

**Measured,** in one process, with UH3's random files and 6,000 new ones in which the added table is a near copy of the old one. Against the build before UH3's fix, no offline edit has another outcome, and no merge has become wrong.
With the choice by content, 196 of the new merges were wrong that had been right or refused, and 146 offline edits that had been right. They no longer are.

**Test.** `TestNextWeeksTableDoesNotTakeThisWeeksEdits`, in internal/convert.

**Cost.** A saved change in Week 1 is still refused, since the file may as well have renumbered it. Where a file really does renumber a table and change it, an offline edit or a comment goes wrong again, as it did before UH3's fix:
about 1,500 of UH3's 5,400 random files, and 255 of the new ones. The two files are the same, so one reading must lose, and only the choice by content made saved changes go wrong.
`TestAnOfflineEditAndACommentFollowARenumberedTable` is expected to fail. It has the very checks that `TestARenumberedTableWithAChangedCellIsToldFromANewOne` had with UH3's fix. That test now checks only the merge, as it did before.

**Attacked.** On real processes, with 110 random files that change up to three tables or append one. Every offline edit ended as before UH3's fix. Of the merges, two that were wrong are refused, and so are five that were right; four of those add, cut and move no table.
The marked test is not quite the old one: it has other tables, and no longer asks where a comment goes.
