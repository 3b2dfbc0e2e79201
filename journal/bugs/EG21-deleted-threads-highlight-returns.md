# EG21. A deleted thread's highlight comes back with a paste or an undo, with no thread

**Found by** the tester of the engine, on real processes.

**How it showed.** Ben has a thread on "red fox". Ann cuts the paragraph, or deletes or erases "fox". Ben deletes the thread. Ann pastes, or undoes. The result: The words have the mark of a thread that no longer exists.

**Cause,** in release 1.2. Deleting a thread unmarks only what shows, whereas `dropAnchors` reaches hidden text too. `doing.restore` types erased letters again with their old comments.

**Fix.** Deleting a thread takes its mark off hidden text too (`DropMarks`).

**Test.** `TestADeletedThreadsMarkDoesNotComeBack`.
