# KN123: an old title arrives last, and wins

**Found by** a reading of the documents.

**How it showed.** A title that was set offline on Monday replaced Wednesday's on Friday.

**Cause.** The last in the log wins.

**Why neither can be chosen.** A title that is set offline on Monday, and one that is set offline on Thursday, reach the service on Friday as the same bytes. Only a clock
could tell them apart. So the documented rule stays, and the loser must be shown.

**Fix.** While a laptop catches up, it notes each value that a co-editor has set and that its own outbox replaces. It then gives the notice `dropped`, with that value.
Comparing in the ledger would be exact, but changes what every replica hashes, and still needs a place to show the loser.

**Still open.** A laptop pushes before it catches up. If a cut falls in between, its snapshot has only its own title, and nobody is told.

**Cost.** One comparison of two pointers for each entry that a laptop receives.

**Tests.** `TestALaptopIsToldOfTheTitleThatItsOwnReplacesUnseen`. `TestATitleThatWasSetOfflineDoesNotReplaceALaterOne` is expected to fail.
