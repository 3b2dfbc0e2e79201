# QL3: selected words were spared

**Found by** a tester of the fixes to editing.

**How it showed.** Typing over a selection left Ben's words, though Ann had pressed Ctrl+A again. It also left a word that he had deleted and brought
back.

**Cause.** The fix of QF3 forgot what was chosen only when the selection differed, and took all inserted text for new.

**Fix.** Any setting of the selection chooses all of it. Text that has been deleted since is not new.

**Cost.** That goes by the letters, since a page does not know characters' ids.

**Test.** `web/test/selections.test.ts`.
