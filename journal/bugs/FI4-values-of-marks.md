# FI4 (EN5): any import or `EditTree` turned every mark's value into `true`

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** After one word was corrected elsewhere, `color: "#e60000"` read `color: true`.

**Cause.** The tree does not show the value, and every difference between the text and `Write(Read(text))` was written back.

**Fix.** `blocks.Rewrite` carries the change over to the text as it is stored. It writes repairs only if the result would
otherwise read wrongly, first in the parts that the change touches, and never repairs formatting. New words and moved blocks keep
their values (`internal/textdiff`). The tree
now has the values too, so HTML and ProseMirror files keep them. A file with none at all says nothing about them.

**Test.** `TestAnImportLeavesAloneTheValuesOfMarks`, `TestAnImportLeavesTheValuesOfOtherMarksAlone`,
`TestEditTreeLeavesTheValuesOfOtherMarksAlone`, `TestAFileChangedInOnePlaceChangesNothingElse`.

**Cost.** A text that has repairs or values is read once or twice more for each import or `EditTree`.

**Failed attempt.** Finding the repairs with the ordinary diff paired the wrong words in 2 of 8,000 random texts. `textdiff.Align`
pairs them exactly.
