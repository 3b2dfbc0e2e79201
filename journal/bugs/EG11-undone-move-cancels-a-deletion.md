# EG11. A move that was undone still cancels a co-editor's saved deletion

**Found by** the tester of the engine, on real processes.

**How it showed.** Ann, offline, drags a paragraph by mistake, and undoes that. Ben deletes its chapter, which is saved. Ann returns. The result: The paragraph is back, alone.

**Cause,** in release 1.2. The undo is a second move (`doing.move`). Each writes a Keep, and no edit can withdraw a Keep.

**Open.** The undo now releases the move, but its Keep stands. A cancelled Hide leaves no trace, so withdrawing a Keep needs every fate, snapshot and shelf to remember it. Hiding the text again by a mend would make it Ann's Hide, which Ben could not undo. Neither was built. No words are lost.

**Test.** `TestAnUndoneMoveSavesNothingFromADeletion` and `TestLawsOfUndoneMoves` are expected to fail.
