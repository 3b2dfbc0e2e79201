# QU9: Reject all in Word doubles words that were moved twice

**Found by** a tester of the fixes to files.

**How it shows.** A writer suggests a move, and moves a part of it again. After Reject all in Word, that part is at the first place and at the second.

**Cause.** The second move's struck copy lacks the first move's insertion mark. So the file says that those words were always there.

**Fix.** A Word export shows those letters of the struck copy as inserted too. The moved words still have the first move's mark, so they say which letters those are.
Marking the whole copy of any second move would be simpler, but Reject all would then delete the plain words that were moved along.

**Cost.** One more pass over the text in a Word export.

**Halves that differ.** They are matched letter by letter, so they must read the same. Matching them loosely could mark a plain letter, and lose it, which is worse than doubling.
So a file that rejects such a move is refused, as in [KN112](KN112-word-could-not-settle-a-move.md).

**Tests.** `TestWordRejectsTwoMovesOfTheSameWords`, whose moved words lacked the first move's mark, which the editor leaves on them; and `TestTwoMovesOfTheSameWordsComeBackFromWordAsTheyWere`.
`TestWordRejectsTwoMovesOfWordsThatWereEditedSince` has the refusal.
