# EG13. Undoing a move sends the passage to a place where it has never been

**Found by** the tester of the engine, on real processes.

**How it showed.** Ann moves "Two." down by one. Ben moves "One." to the end of the book. Ann undoes. Or Ben is offline while she moves a sentence and undoes at once. The result: "Two." ends the book. The sentence goes along with another that Ben has moved.

**Cause,** in release 1.2. `doing.placeOf` remembers only the character on the left, and `landing` moves the passage to wherever that is now, though its own stored place still exists.

**Fix.** An undo releases the text from the writer's own move; see [rule 4](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestLaws`, "undo commutes".
