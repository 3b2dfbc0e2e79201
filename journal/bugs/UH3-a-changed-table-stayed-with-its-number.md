# UH3: a renumbered table with a changed cell stays with its number

**Open.**

**Found by** a tester of [UA1](UA1-a-change-went-to-next-months-table.md)'s fix, on real processes. That fix caused these cases.

**How it shows.** A file adds a like "Table 1", makes the old one "Table 2", and changes one of its cells. Ben's saved change or offline edit lands in the new table. The import succeeds, and lists nothing.
If the file cuts Table 1 instead, his saved change in it lands in the table that is left. The build before was right, or refused.

**Cause.** `ownTables` leaves one table on each side, so they are paired by their heading. A doubt is noted only if either has a partner by its text, and tables with the same few words have none.

**How often.** In one process, of 1,453 such random insertions, 365 merges that were right are wrong, and 813 were wrong before too. With the new table after the old one, the fix made 412 wrong merges right or refused.

**Tried,** in a scratch copy: a doubt whenever the heading is numbered, the number of tables has changed, and neither table has a partner by its text. The merges above are then refused, and 160 of the 1,453 stay wrong.
Most merges with the new table after the old one are refused too, and offline edits go wrong as they do now. It was not kept, and the full tests were not run with it.

**Test.** `TestARenumberedTableWithAChangedCellIsToldFromANewOne`, in internal/convert. It is expected to fail.

**Why UA1's fix stays.** In those random merges it mended 412 and spoiled 365.
