# EG10. Joining two paragraphs by Backspace and undoing it loses a co-editor's heading, or tears their move

**Found by** the tester of the engine, on real processes.

**How it showed.** Ben, offline, makes a paragraph a heading, or moves it. Ann presses Backspace at its start, and undoes. The result: His heading is gone. His moved paragraph is glued to another ("End.Two."), and an empty one stays behind.

**Cause,** in release 1.2. As EG9: the block's marker is one character, so it is deleted for good, and the undo types another.

**Fix.** Every deletion hides, and an undo brings the same characters back where they are stored; see [rule 1](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestLaws`, "undone text leaves no trace".
