# EG11. A move that was undone still cancels a co-editor's saved deletion

**Found by** the tester of the engine, on real processes.

**How it showed.** Ann, offline, drags a paragraph by mistake, and undoes that. Ben deletes its chapter, which is saved. Ann returns. The result: The paragraph is back, alone.

**Cause,** in release 1.2. The undo is a second move (`doing.move`). Each writes a Keep, and no edit can withdraw a Keep.

**Fix.** If the move is undone by the time that it meets the deletion, the later laptop hides the text again (`text/mend_rescues.go`).
When that is Ann's laptop, Ben must still be able to undo. So her Hide has the weakest claim, and the Keep of every undo now has just enough of one to beat that, in either order.

**What failed.** The undo first left an unseen removal as a note. A cut dropped that if Ben's pin was newer than the note, so one random history mended under one policy only. The two slots of a cancelled move always stay.

**Cost.** An undo's Keep is remembered while an older pin lasts, as a move's is. A delivery of a move takes three passes over the runs, if a deletion is unsent.

**Still open** if Ann undoes after the two have met, when both have seen the paragraph come back. [LP4](LP4-a-suggested-move-outlives-a-deletion.md) is the same. Two ways were worked out, and not built:

- Remembering a cancelled Hide, so that an edit can withdraw the Keep. No pin bounds how long, and every fate, snapshot and shelf would have to hold it.
- A lasting mark on the saved text, by which the undo hides it. If Ben undoes his deletion without having seen the mark, only a mend can take that off. Where none is written, her undo would delete a paragraph that nobody wants gone. That is worse.

**Tests.** `TestAnUndoneMoveSavesNothingFromADeletion`, `TestADeletionThatCrossedAnUndoneMoveCanBeUndone` and `TestLaws`. `TestLawsOfUndoneMoves` is expected to fail: 39 of 2,000 histories break it, where 79 did.
