# QN1: cutting a paragraph joined others

**Found by** a tester of the fixes to editing.

**How it showed.** Ann cut a paragraph's words, Ben typed on the empty line, and she undid. His words joined the paragraph above. Two cuts of one
paragraph left two empty lines.

**Cause.** The fix of EW1 replaced the line's marker, on which co-editors' edits hang.

**Fix.** That fix is undone.

**Cost.** EW1 is open again.

**Test.** `web/test/whole-paragraphs.test.ts`.
