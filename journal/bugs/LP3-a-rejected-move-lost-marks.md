# LP3: a rejected move lost marks on its struck half

**Found by** the tester of the editor and its binding.

**How it showed.** A comment and bold on the struck words were gone after Reject.

**Cause.** The struck half is a copy, which Reject deleted with all that had been done to it.

**Fix.** Reject pairs each moved letter with its copy, and gives it that one's marks too.

**Cost.** A format that was taken off at the new place is back after Reject. A mark that the rejecter has not seen still goes with the copy.

**Test.** `web/test/suggested-moves.test.ts`.
