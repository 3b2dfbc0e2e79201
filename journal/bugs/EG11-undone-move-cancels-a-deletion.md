# EG11. A move that was undone still cancels a co-editor's saved deletion

**Found by** the tester of the engine, on real processes.

**How it showed.** Ann, offline, drags a paragraph by mistake, and undoes that. Ben deletes its chapter, which is saved. Ann returns. The result: The paragraph is back, alone.

**Cause,** in release 1.2. The undo is a second move (`doing.move`). Each writes a Keep, and no edit can withdraw a Keep.

**Fix.** If the move is undone by the time that it meets the deletion, the later laptop hides the text again (`text/mend_rescues.go`).
When that is Ann's laptop, Ben must still be able to undo. So her Hide has the weakest claim, and the Keep of every undo now has just enough of one to beat that, in either order.

**What failed.** The undo first left an unseen removal as a note. A cut dropped that if Ben's pin was newer than the note, so one random history mended under one policy only. The two slots of a cancelled move always stay.

**Cost.** An undo's Keep is remembered while an older pin lasts, as a move's is. A delivery of a move takes three passes over the runs, if a deletion is unsent.

**The rest.** If Ann undoes after the two have met, [a record of the rescue](../taking-back-a-rescue.md) tells her laptop what to hide.

**Tests.** `TestAnUndoneMoveSavesNothingFromADeletion`, `TestADeletionThatCrossedAnUndoneMoveCanBeUndone`, `TestAMoveThatIsUndoneLaterSavesNothing` and
`TestLawsOfUndoneMoves`. Of 2,000 histories, 79 broke that law at first, 39 with the mend, and none with the record.
