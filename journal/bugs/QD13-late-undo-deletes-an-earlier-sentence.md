# QD13. A late undo of a deletion that two writers made takes back an earlier step

**Found by** the tester of [the new editing rules](../what-writers-mean.md), which caused it.

**How it showed.** Ann typed " Mine.". She and Ben, apart, both deleted "two ". Fourteen minutes later each undid once. " Mine." went, and "two " never came back.

**Cause.** Lest both type a copy, closed text that two had hidden counted as deleted. The undo then did nothing, and went on to the step before.

**Fix.** Exactly one of them may type it again: the one whose Hide was the smallest, or of equals the lower replica (`Place.Keeper`). The other's undo does nothing, and stops there.

**Cost.** A closed character cannot record an undo. So if only that writer undoes, the words return though the other's deletion stands, as in 1.2.

**Test.** `TestALateUndoOfWhatBothDeletedBringsItBackOnce`.
