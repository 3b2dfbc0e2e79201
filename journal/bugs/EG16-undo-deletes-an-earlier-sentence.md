# EG16. One undo deletes the writer's earlier sentence elsewhere, and leaves the last edit in force

**Found by** the tester of the engine, on real processes.

**How it showed.** Ann types " Mine.". Then she deletes a paragraph that Ben deletes too, or types in or moves one that he then deletes. She undoes once. He undoes. The result: " Mine." is deleted. Her last edit (" Oops.", or the move) is back with his paragraph, and she can never undo it.

**Cause,** in release 1.2. `Writer.take` drops a step that changes nothing visible and goes on to the one before; `remove` and `move` do not reach hidden characters.

**Fix.** Undo and paste go by identity, and reach hidden text and what was typed within; see [rule 5](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestUndoGoesByIdentity`.
