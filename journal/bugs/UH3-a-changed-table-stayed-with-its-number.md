# UH3: a renumbered table with a changed cell stays with its number

**Found by** a tester of [UA1](UA1-a-change-went-to-next-months-table.md)'s fix, on real processes. That fix caused these cases.

**How it shows.** A file adds a like "Table 1", makes the old one "Table 2", and changes one of its cells. Ben's saved change or offline edit lands in the new table. The import succeeds, and lists nothing.
If the file cuts Table 1 instead, his saved change in it lands in the table that is left. The build before was right, or refused.

**Cause.** `ownTables` leaves one table on each side, so they are paired by their heading. A doubt is noted only if either has a partner by its text, and tables with the same few words have none.

**How often.** In one process, of 1,453 such random insertions, 365 merges that were right are wrong, and 813 were wrong before too. With the new table after the old one, the fix made 412 wrong merges right or refused.

**Tried,** in a scratch copy: a doubt whenever the heading is numbered, the number of tables has changed, and neither table has a partner by its text. The merges above are then refused, and 160 of the 1,453 stay wrong.
Most merges with the new table after the old one are refused too, and offline edits go wrong as they do now. It was not kept, and the full tests were not run with it.

**Fix.** `doubtRivals` checks each pair of tables, however it was found. A pair is settled by a name: a heading, or the blocks on both sides, that differ from all others by more than a number.
Otherwise it is in doubt if another table is as close in content, or if the partner is elsewhere and a like one has its place or has come or gone. A merge with a change in such a table is refused.
An offline edit cannot be refused. So where a number has one table on one side and several on the other, the closest in content is taken, not the first.

| random merges | wrong before | wrong now | right before, and refused now | offline edits mended, and spoiled |
| --- | --: | --: | --: | --: |
| 3,000 that change, add, cut and swap like tables | 37 | 7 | 35 | 1 and 0 |
| 4,380 that change a numbered table, and add or cut a like one | 875 | 0 | 358 | 1,181 and 0 |
| 2,774 with up to four edits, and ten kinds of caption | 98 | 13 | 98 | 9 and 1 |

No merge that was right or refused is wrong now. A stricter rule, which doubted a changed table whenever a like one had come or gone, refused every merge of the second kind, and caught about two more of the third.

**Test.** `TestARenumberedTableWithAChangedCellIsToldFromANewOne` and `TestAMergeIsRefusedOnlyIfALikeTableLeavesADoubt`, in internal/convert.

**Cost.** The refusals above. One case of `TestWhatHasNotMovedKeepsACoEditorsWork`, "a numbered table is added", is now refused: its file is also the one of [UH2](UH2-next-months-table-after-a-sentence.md), with numbers for captions.

**Still open.** If both place and content point to the new table, it is taken for the old one. That is the very file that leaves a table alone and adds a like one after it, which must get through.
`TestACopyInATablesPlaceIsToldFromTheTable` has both readings, and is expected to fail.

**Attacked.** On real processes, two kinds of file were right before this fix and were not after it. If one changes the table under "Week 1" and appends a "Week 2" that is closer to its former text, an offline edit goes to Week 2 (XD3).
A merge is refused if a numbered table grows or shrinks a lot, and a small one with no word in common is changed or added (XD4). Tables under named headings were right.

**Undone in part.** The choice by content is gone again, and with it the mended offline edits above: see [XD3](XD3-an-offline-edit-went-to-next-weeks-table.md). The refusals stay.
