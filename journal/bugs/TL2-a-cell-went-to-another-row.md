# TL2: adding a row gave an untouched cell to another row

**Found by** a tester of the clients, on real processes.

**How it showed.** Ben typed a fee into the last row, offline. A file that only appended a row was imported, and his fee was in the new row.
A comment went the same way with nobody offline. Adding or deleting any row or column could do it, also by `EditTree` or by restoring a version.

**Cause.** Tables were compared as flat text, in which one cell that reads "due", or nothing, is as good as the next. The markers that were kept were then reformatted into other rows.

**Fix.** `textdiff.Diff` pairs the tables, then their rows, then their columns, and compares a cell only with the one in its row and column.
A row is known by its whole text, or by its first cell that no other row has (words before numbers, which get renumbered), or by its place; [TS1](TS1-a-change-followed-a-value.md) has since made that stricter. Restores use this comparison too.

**Test.** `TestAChangeInACellStaysInItsRowAndColumn` in convert, and `TestRestoringARowLeavesTheCellsOfTheOthers` in api. Of 3,000 random tables:

| | before | after |
| --- | --- | --- |
| offline edits in the wrong cell | 529 | 0 |
| comments in the wrong cell | 829 | 0 |
| wrong merges ([TL1](TL1-a-merge-changed-the-wrong-row.md)) | 295 | 0 |
| merges refused though nothing had moved | 1,019 | 0 |

**Cost.** A row or column that has moved is deleted and inserted, as a paragraph is, so an offline edit in it stays behind, in a row or cell of its own.
Importing a table of 5,000 rows takes 3.3 s of processor time, not 2.3. A full-size book takes no more time or memory.

**What no comparison can tell.** A row that is deleted, and a new one in its very place, are one row whose cells have been rewritten.

**Attacked.** A tester found three faults on real processes, in cases that the build before the fix gets right. If a value passes from one row to the next ("editing", from Chapter 2 to Chapter 3), so does a
co-editor's change or comment (TS1). Two like tables can be paired crosswise (TS2). Splitting or joining tables, or merging cells, retypes text that has not moved (TS3). For 10,000 random pairs of texts with
disordered markers, the patch always gave the second text.

**Still open.** An offline edit does not follow what a file has moved, renumbered or swapped. `TestAnOfflineEditFollowsWhatAFileHasMoved`, in convert, shows it and is expected to fail.
Nothing further was tried: a patch has no way to say that text has moved.
