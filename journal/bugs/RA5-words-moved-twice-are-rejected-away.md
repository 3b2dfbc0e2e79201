# RA5: words that were moved twice ended up nowhere

**Found by** the tester who attacked the fix of QU9. That fix did not cause it.

**How it shows.** With *Suggest* on, Ann moves five words, and Ben moves the last two of them again. The book is exported, Ben's changes are accepted in the file, and that is imported.
*Reject all* in the editor then leaves those two words in no place.

**Cause.** The file names one insertion for each run, Ann's. So the import removes Ben's struck copy, but leaves his mark of insertion.
Rejecting that lone half drops the words, and Ann's move has nothing to put back.

**Fix.** An import from Word that deletes all of a second move's struck copy also takes that move off its words, which the file could not show (`internal/convert/moved_twice.go`).

Having *Reject* spare the words of a half that has no copy was weighed. But deleting a struck copy in the editor is how a writer deletes the words that it stands for, and a copy that Word has rejected would be doubled.

**Test.** `TestWordAcceptsOnlyTheSecondMoveOfTheSameWords`.
