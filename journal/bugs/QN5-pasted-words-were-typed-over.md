# QN5: pasted words were typed over

**Found by** a tester of the fixes to editing.

**How it showed.** Ben cut a paragraph and pasted it into Ann's selection. Her next key deleted it.

**Cause.** The fix of QL3 took any text that had been deleted, anywhere, for hers coming back.

**Fix.** Only what was deleted from her selection counts.

**Cost.** None is known.

**Test.** `web/test/selections.test.ts`.
