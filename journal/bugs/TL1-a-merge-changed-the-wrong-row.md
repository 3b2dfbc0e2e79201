# TL1: after a file had reordered rows or sections, a co-editor's change was in the wrong one

**Found by** a tester of the clients, on real processes.

**How it showed.** Anna and Boris were both "unpaid". Ben changed Anna to "settled", and a file that swapped the two rows was imported. Boris was settled, and nothing was listed.
Two sections that both said "To be written." did the same.

**Cause.** A block in a table never counted as moved, nor did one whose text occurs twice. So the names were rewritten, the equal blocks stayed, and the merge saw changes to different words.

**Fix.** Rows, columns and tables move whole ([TL2](TL2-a-cell-went-to-another-row.md)). A block whose text recurs goes with its heading, or else with a neighbour.
A change in what has moved is then a conflict, as for any paragraph. Three more cases came from the same root:

- Comparing words could still make Boris of Anna, if her section was deleted and another added. Unchanged blocks now anchor the comparison.
- Some pairings are doubtful: when Ann and Ben swap days, a row's other cells may belong to the day or to the name. A merge is refused if the other side has changed such a row or block, and a comment in it is listed.
- A new row does not fit a table whose columns the other side has deleted or moved. That is refused.

**Test.** `TestAChangeInASectionStaysUnderItsHeading`, `TestMergingBlocksThatReadTheSame` and `TestTwoReshapingsOfATableAreMergedByRowAndColumnOrRefused`, in convert.
In 3,000 random sets of sections, 228 merges were wrong and 551 comments misplaced; now none is. 1,313 merges go through, where 1,288 did rightly.

**Cost.** Those refusals.

**Attacked.** A tester compared real processes before and after the fix, and found two merges that were refused before and are now wrong. Doubt about a column is ignored, so with one renamed and one
added, a saved change lands under the new heading (TS4). When chapters are renumbered, a recurring first paragraph stays with the number (TS5). In 2,023 random merges of prose, in one process, none
was wrong. The test that the fix replaced is stricter than it was.

**Still open.** An offline edit does not follow what a file has moved, renumbered or swapped. `TestAnOfflineEditFollowsAMovedSection`, in convert, shows it and is expected to fail.
Nothing further was tried: a patch has no way to say that text has moved.
