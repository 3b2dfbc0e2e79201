# QU9: Reject all in Word doubles words that were moved twice

**Found by** a tester of the fixes to files.

**How it shows.** A writer suggests a move, and moves a part of it again. After Reject all in Word, that part is at the first place and at the second.

**Cause.** The second move's struck copy lacks the first move's insertion mark. So the file says that those words were always there.

**Fix.** None has been tried. An export could show the struck half of a move whose rank is over 1 as inserted too.

**Test.** `TestWordRejectsTwoMovesOfTheSameWords` is expected to fail.
