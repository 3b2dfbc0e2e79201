# EG20. A Go cursor leaves its words if a compaction comes between their cut and paste, or deletion and undo

**Found by** the tester of the engine, on real processes.

**How it showed.** Ben has a Cursor in a paragraph. Ann cuts or deletes that. `stet cut` runs. She pastes or undoes. The result: The cursor ends the paragraph before, so he would type there. With no compaction it follows.

**Cause,** in release 1.2. `Doc.Replace` and `takeState` in text/cursor.go carry a cursor by its visible position, and not by its character.

**Fix.** A cursor keeps its hidden character through a cut.

**Test.** `TestACursorKeepsToHiddenWordsThroughACut`.
