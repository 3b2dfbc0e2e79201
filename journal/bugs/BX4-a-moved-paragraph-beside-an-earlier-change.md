# BX4: an import ignored the deletion of a paragraph that a co-editor had moved

**Found by** somebody attacking the fix for BI11.

**How it showed.** A file added a paragraph, and a co-editor moved another next to it. The file was edited further to delete that
other one. Its import succeeded, and the paragraph stayed. The only notice was about the added one.

**Cause.** [BI11](BI11-a-paragraph-moved-by-two-files.md)'s fix counted all that a co-editor had put beside an earlier file's change as made by both sides.

**Fix.** Moves are checked first without the earlier changes, as before BI11, and then with them.

**Test.** `TestDeletingAParagraphThatWasMovedBesideAnEarlierFilesChangeIsAConflict` in `internal/convert`.

**Cost.** Such an import is refused as a conflict, like any that deletes what somebody has moved.
