# EG12. Undoing one's own move takes back a co-editor's move of that paragraph

**Found by** the tester of the engine, on real processes.

**How it showed.** Ann moves a paragraph. Ben moves it to the end: afterwards and online, or meanwhile and offline. Ann undoes. The result: It is where it began. Ben's saved move is gone.

**Cause,** in release 1.2. `doing.move` in internal/view/step.go writes a new move, without checking that the writer's own slot still holds the passage. That releases or outranks Ben's.

**Fix.** An undo releases the text from the writer's own move; see [rule 4](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestEditsMadeApartMergeAsMeant`.
