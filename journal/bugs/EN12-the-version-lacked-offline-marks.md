# EN12: the version from before a deletion lacked the marks made just before it

**Found by** the outside reviewer of 1.0's engine.

**How it showed.** An editor commented and formatted offline, and then deleted the chapter. Its version had none of those marks.

**Cause.** The deletion's action was taken to start after the last typing. Likewise, a large deletion joined an earlier small one
across any number of marks, and pasted text was read from before its own marks.

**Fix.** A mark on text that the action has not inserted ends the action, and a large deletion after it starts a new run. A mark
on text that it has inserted counts as part of that insertion.

That first broke "select all, type x" on a book that begins with a heading, which the browser's test of versions caught: the
action makes that block a paragraph, and the version had lost the heading. So marks on one block's marker belong to a deletion that
follows them and spares that marker. If they were really an earlier action, the version lacks them, and the text still has them.
[BX1](BX1-a-heading-made-before-a-deletion.md) closed two ways in which both lost them.

**Test.** `TestTheVersionBeforeADeletionHasItsHeadings`, `TestTheVersionBeforeADeletionHasTheMarksMadeBeforeIt` and `TestTheVersionBeforeADeletionHasTheLatestMarks`, in
internal/api.

**Cost.** An import that formats and also deletes a page can leave a second automatic version beside its own.
