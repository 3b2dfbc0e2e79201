# EG22. Undoing a deletion moves text that came back rightly, and so spoils a co-editor's moves

**Found by** the tester of the engine, on real processes.

**How it showed.** Ben, offline, moves two words into a sentence, or a paragraph to each side of another. Ann deletes that sentence or paragraph. Ben returns. Ann undoes. The result: "A fox met a red big cat.", and his paragraph on the wrong side of hers.

**Cause,** in release 1.2. `doing.putInPlace` in internal/view/step.go judges by position. Text that a co-editor has moved there has old IDs, so it takes the passage for misplaced, and writes a move.

**Fix.** Every deletion hides, and an undo brings the same characters back where they are stored; see [rule 1](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestLaws`, "undone text leaves no trace".
