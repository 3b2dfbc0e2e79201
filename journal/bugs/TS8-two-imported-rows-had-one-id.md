# TS8: empty rows that two imports added had one id

**Found by** a developer, from a lead of a tester of the fix of [TE5](TE5-two-empty-rows-became-one.md).

**How it showed.** Two imports each added an empty row, in different places. Both rows had the same id, so deleting the rows between them would make one of them, as in TE5.

**Cause.** The ids of an import follow from the text, so that a repeat makes the same edits. An empty row adds nothing to the text.

**Fix.** They also follow from the places of the empty cells.

**Test.** `TestEmptyRowsThatImportsAddStayApart`, in convert.

**Cost.** In a document with empty cells, `blocks.Write` picks other ids for new containers than 1.0 did.

**Attacked.** After an upgrade, repeating an import of 1.0 that added a row or a list is refused, if the text has an empty cell and somebody has edited elsewhere (UA4). The fix caused that. Nothing is changed.
