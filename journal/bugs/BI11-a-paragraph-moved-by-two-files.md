# BI11: a paragraph that two files had moved was still doubled

**Found by** somebody attacking the fix for FI28.

**How it showed.** As in [FI28](FI28-a-paragraph-moved-by-both.md), whenever the first import came from the command or the editor.
A second file that deleted the paragraph was ignored.

**Cause.** [IM2](IM2-a-file-edited-further.md) set aside the deletion that both files had, before moves were checked. FI28's test
imported without `with_version`, and so never met that.

**Fix.** Such changes count in the check of moves, as made by both sides.

**Test.** `TestAMoveThatAnEarlierFileMadeStillCounts`, and now `TestAParagraphThatBothHaveMovedIsNotDoubled`.

**Cost.** None.

**Attacked.** A co-editor's move next to an earlier file's change found [BX4](BX4-a-moved-paragraph-beside-an-earlier-change.md).
