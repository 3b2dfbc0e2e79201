# TS2: one of two like tables was taken for the other

**Found by** a tester of the fixes of [TL1](TL1-a-merge-changed-the-wrong-row.md) and [TL2](TL2-a-cell-went-to-another-row.md), on real processes.

**How it showed.** May and June each had a table of the same people. A file changed one cell in each, and Ben's change in May ended up in June. The fix of TL2 caused it.

**Cause.** Tables were paired by their text alone, and outweighed their headings, which then counted as moved.

**Fix.** A table that stands alone under the same heading, or between the same two blocks, is the same if it is alike. It is in doubt if two have exactly swapped their texts,
or if its text points elsewhere and a table has come or gone.

**Test.** `TestWhatHasNotMovedKeepsACoEditorsWork` and `TestRandomRevisionsInPlaceKeepACoEditorsWork`, in convert. [TS1](TS1-a-change-followed-a-value.md) has the counts.

**Cost.** A merge with a change in a table that is in doubt is refused.

**Attacked.** If a file changes one table and adds a like one under a new heading, a saved change goes to the new one (UA1), as it did before.
Under numbered headings, tables that a file reorders, or of which it cuts one and adds one, stay with their numbers, so an edit can land in another (UA2). The fix caused that.
[UA1](UA1-a-change-went-to-next-months-table.md) and [UA2](UA2-a-table-stayed-with-its-number.md) say what was done.
