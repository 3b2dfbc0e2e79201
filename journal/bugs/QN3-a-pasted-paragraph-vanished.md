# QN3: a pasted paragraph vanished

**Found by** a tester of the fixes to editing.

**How it showed.** Ann cut a paragraph's words and pasted them on a new line. Ben, offline, deleted the same words. They were gone from both places.

**Cause.** With the fix of EW1 her move had the marker too, and so was larger than his deletion, which then held.

**Fix.** That fix is undone; see [QN1](QN1-cutting-a-paragraph-joined-others.md).

**Cost.** EW1 is open again.

**Test.** `web/test/whole-paragraphs.test.ts`.
