# RA5: words that were moved twice end up nowhere

**Found by** the tester who attacked the fix of QU9. That fix did not cause it.

**How it shows.** With *Suggest* on, Ann moves five words, and Ben moves the last two of them again. The book is exported, Ben's changes are accepted in the file, and that is imported.
*Reject all* in the editor then leaves those two words in no place.

**Cause.** The file names one insertion for each run, Ann's. So the import removes Ben's struck copy, but leaves his mark of insertion.
Rejecting that lone half drops the words, and Ann's move has nothing to put back.

**Open.** It was found too late for an attempt.

**Test.** `TestWordAcceptsOnlyTheSecondMoveOfTheSameWords` is expected to fail, on the mark that the import leaves. Rejecting all in that very text, with the package, was seen to lose the word.
