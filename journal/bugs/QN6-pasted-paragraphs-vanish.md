# QN6: pasted paragraphs vanish

**Found by** a tester of the fixes to editing.

**How it showed.** As [QN3](QN3-a-pasted-paragraph-vanished.md), but for a cut of two whole paragraphs. Release 1.2 has it too.

**Cause.** Such a cut takes the first marker too, so the move is one character larger than the co-editor's deletion, which then holds.

**Fix.** The paste's claim does not count that marker.

**Cost.** None is known.

**Its undo.** Undoing such a cut removed the marker that it had left, and so joined a co-editor's words on that line to the paragraph above. The undo now spares that marker if words follow it.

**Test.** `web/test/whole-paragraphs.test.ts`.
