# HV5: a deletion in a backup took words that were saved after it

**How it showed.** A book is deleted between Monday's backup and Tuesday's. Monday's is restored, and Ann writes on in the book. Then Tuesday's
is restored. Her saved words went with the book, and only her laptop had a copy.

**Cause.** Every deletion in the restored backup held. Yet the logs cannot show that it is the later. Take another history: Ann writes as before, the
first cluster's disks then come back as they were on Monday, and the book is deleted there. Both leave the same logs, but for the times in them.

**Fix.** Where the order cannot be known, the words are kept (`Ledger.MayPrecede`). A deletion holds if its log had all the laptop's edits, if it was made since
the last restore, or if the laptop's branch was known to be lost by then. Otherwise the owner makes the manuscript again if need be, and adds the offered
state's paragraphs, marked `recovered`. That state is the base for later ones. The owner does it, and not the laptop, since one of 1.0 would drop its text.
The members' checksums tell edits from mere confirmations, so restoring the wrong backup and then the right one brings nothing back if nobody wrote.

**Tests.** `TestADeletionInABackupTakesNoLaterWords`, `TestLaterWordsBringBackABookThatABackupHasDeleted`, `TestABookThatOutlivesItsDeletionComesBackOnce`,
`TestADeletionInABackupHoldsIfNobodyHasWrittenSince` and `TestADeletionInABackupHoldsForALogThatWasLostBeforeIt`, in client.

**Cost.** After two restores, a whole deleted book can come back, also into the next manuscript of its name, and must be deleted again. So it can without new
words, if the deleting ledger has forgotten one of its writers. It comes back without its versions, and its comments do only if somebody wrote in those too.
