# TS1: a co-editor's change followed a value to the next row

**Found by** a tester of the fixes of [TL1](TL1-a-merge-changed-the-wrong-row.md) and [TL2](TL2-a-cell-went-to-another-row.md), on real processes.

**How it showed.** A file changed Chapter 2 from "editing" to "done", and Chapter 3 to "editing". Ben's change to the fee of Chapter 2 ended up in Chapter 3, unlisted. The fix of TL2 caused it.

**Cause.** Any cell that was unique on both sides named its row, and words outranked "Chapter 2". Nothing weighed that against leaving the rows where they stood.

**Fix.** A row keeps its place unless something proves that it has left: its whole text, a first column that tells all rows apart, or more cells in common with another row.
A column that counts from 1 says only where a row stands. Where a second column names the rows otherwise, they are in doubt, and a merge with a change in them is refused.

**Failed attempt.** Judging each row alone still misplaced 25 of 1,000 offline edits when a row was appended too. So without such a proof the whole pairing must also beat leaving all rows in place.

**Test.** `TestWhatHasNotMovedKeepsACoEditorsWork` and `TestRandomRevisionsInPlaceKeepACoEditorsWork`, in convert. Of 1,000 random imports of each kind, these are the
misplaced offline edits / wrong merges / refused merges:

| | before TL2's fix | with it | now |
| --- | --- | --- | --- |
| cells changed in place | 0 / 0 / 0 | 55 / 25 / 59 | 0 / 0 / 21 |
| the same, and a row appended | 294 / 92 / 202 | 66 / 26 / 75 | 5 / 1 / 57 |
| two like tables (TS2) | 0 / 0 / 0 | 71 / 20 / 84 | 0 / 0 / 17 |
| a table split (TS3) | 0 / 0 / 154 | 392 / 24 / 381 | 0 / 0 / 23 |
| tables joined (TS3) | 0 / 0 / 153 | 364 / 22 / 395 | 0 / 0 / 20 |
| chapters renumbered (TS5) | 332 / 0 / 332 | 593 / 307 / 286 | 0 / 0 / 332 |

**Cost.** Those refusals. The first is of tables in which values have changed rows in such a way that the rows may as well have moved.

**Still open.** If rows are only numbered, a file that appends a row with the values of another, and changes those, is the very file that inserts a row and renumbers the rest. It is taken for that.
No comparison can tell, and refusing would refuse every such insertion. `TestARowAppendedToANumberedTableIsToldFromOneInserted` shows it.

**Attacked.** Of 1,122 random merges of one table in one process, with rows added, deleted, moved and renamed, none that was right or refused before the fix of TL2 is wrong now, and 10 that were right are refused.
If a numbered list loses its first row and gains a last one, an offline edit still stays with the number, as it did before. A table of 5,000 rows took 2.8 s of processor time to import and 2.4 s to merge, against 3.0 and 2.1 before the fix of TL2.
