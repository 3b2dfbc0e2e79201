# QL2: Delete row kept the row

**Found by** a tester of the fixes to editing.

**How it showed.** Ann had "200" selected, and Ben typed a 7 in it. Delete row left a row with only the 7.

**Cause.** The fix of QF3 spared a co-editor's typing from any deletion.

**Fix.** Nothing is spared if the cell or note around the selection goes too.

**Cost.** None is known.

**Test.** `web/test/selections.test.ts`.
