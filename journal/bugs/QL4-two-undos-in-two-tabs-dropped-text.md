# QL4: two undos in two tabs dropped text

**Found by** a tester of the fixes to editing.

**How it showed.** Ann cut in one tab and pasted in another. She undid the cut and then the paste, and the passage was in neither place.

**Cause.** Since LP19's fix the paste brings back the same characters. So the cut's undo did nothing, and the paste's hid them.

**Fix.** Once the cut is undone, the paste's undo only moves the text home.

**Cost.** The first of the two undos still shows no change.

**Test.** `internal/view/pages_test.go`.
