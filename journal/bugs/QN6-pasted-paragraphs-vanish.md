# QN6: pasted paragraphs vanish

**Found by** a tester of the fixes to editing.

**How it showed.** As [QN3](QN3-a-pasted-paragraph-vanished.md), but for a cut of two whole paragraphs. Release 1.2 has it too.

**Cause.** From reading: such a cut takes the first marker too, so the move is one character larger than the co-editor's deletion, which then holds.

**Fix.** None yet. It was found too late to try one.

**Cost.** None.

**Test.** `web/test/whole-paragraphs.test.ts`, marked as expected to fail.
