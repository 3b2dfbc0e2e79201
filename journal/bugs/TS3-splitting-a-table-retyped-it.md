# TS3: splitting or joining tables, or merging cells, retyped their text

**Found by** a tester of the fixes of [TL1](TL1-a-merge-changed-the-wrong-row.md) and [TL2](TL2-a-cell-went-to-another-row.md), on real processes.

**How it showed.** A file put a paragraph between two rows. Ben's offline edit below it became a row of its own in the first table. The fix of TL2 caused it.

**Cause.** A table was paired with only one other, and a cell only with the one in its column. The rest was deleted and inserted.

**Fix.** If a table's partner has fewer rows, the unpaired tables beside that are compared as its further rows. A row whose cells have been merged or split is compared word by word.

**Failed attempt.** Knowing the pieces by the text of their rows missed those in which a cell had changed too.

**Test.** `TestWhatHasNotMovedKeepsACoEditorsWork` and `TestRandomRevisionsInPlaceKeepACoEditorsWork`, in convert. [TS1](TS1-a-change-followed-a-value.md) has the counts.

**Cost.** A file that deletes rows, and adds a table beside theirs, is taken to have rewritten those rows.

**Attacked.** The cost also holds the other way round: if a file adds a row and deletes the next table, an offline edit in that table lands in the new row. In both cases a saved change was refused.
