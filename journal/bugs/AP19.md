# AP19: reading through the library stalled the feed

**Found by** the tester of the API.

**How it showed.** While a program exported 4,000 books, another book's edit stayed out of the feed for 112 s, and was dated as late.

**Cause.** Only a round made a file due, and each manuscript that had just been loaded held up the round.

**Fix.** A change is [due by its age](../dating-edits.md#when-a-file-is-due). A manuscript that was loaded in this round holds up none.

**Cost.** None measured.

**Test.** `TestAChangeIsDueInItsFileThoughTheRoundIsHeldUp`; `TestAManuscriptThatHasJustBeenLoadedHoldsUpNoRound`.
