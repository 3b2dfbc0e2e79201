# EG17. Words that were deleted or undone in a paragraph come back when a co-editor's move of it arrives

**Found by** the tester of the engine, on real processes.

**How it showed.** Ben, offline, moves a paragraph. Ann undoes a burst of typing of which one word is in it, and a long sentence elsewhere. Or she deletes from its last word to the end of the next paragraph. The result: " X." and " three." are back.

**Cause,** in release 1.2. Size stands in for "contains": `hideRecords` gives the Hide the length of all that it hides, wherever that is, so a move of a paragraph that it only touches beats it. `step.with` joins separate places into one Hide.

**Fix.** A Hide claims the size of one unbroken passage; see [rule 6](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestLaws`, "deleted words stay deleted".
