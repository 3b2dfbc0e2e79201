# VD1: a quoted table crashed the returning laptop, at every start

**Found by** the reviewer of the late laptops' fixes. It came with the fix of [QQ12](QQ12-QQ13-left-by-the-mends.md), and was in no release.

**How it showed.** One writer put a table in a quotation, while another moved a cell's paragraph out of it. The later laptop panicked, and its edits were never saved.

**Cause.** The mend took a marker's path from each side without asking whether that side still had it in a table, and then read the first step of an empty path.

**Fix.** A marker that has left its table on either side is not merged.

**Cost.** None.

**Test.** `TestPathsMergeOnlyIfEachSideHasChangedItsOwnPart`.
