# UH2: a change goes to next month's table if a sentence follows the heading

**Open.**

**Found by** a tester of [UA1](UA1-a-change-went-to-next-months-table.md)'s fix, on real processes. That fix did not cause it.

**How it shows.** A file changes May's table, and adds one for June that reads as May's did. A sentence stands between the heading and the table, or the captions are not headings.
Ben's saved change or offline edit in May goes to June. The import succeeds, and lists nothing.

**Cause.** `keepTablesInPlace` leaves out a later section's tables only if the block before the table is a heading. Otherwise it sees two, notes no doubt, and text alone decides.

**Not tried.** Noting a doubt there, so that the merge is refused.

**Test.** `TestNextMonthsTableIsToldApartAfterASentence`, in internal/convert. It is expected to fail.
