# HV5: a deletion in a backup takes words that were saved after it (open)

**Found by** a fresh reader who was hunting for bugs.

**How it shows.** A book is deleted between Monday's backup and Tuesday's. Monday's is restored, and Ann writes on in the book. Then Tuesday's
is restored. Her saved words go with the book. If its name is in use again, she is told and keeps a copy; if not, her laptop keeps the book.

**Why no fix is exact.** Take another history. Monday's backup is restored, and Ann writes. The first cluster's disks then come back as they
were on Monday, the book is deleted there, and Tuesday's backup is made and restored. Both histories leave the same logs, but for the times in
them. In the first, the words are later and must come back. In the second, the deletion is later and must hold. Only clocks could tell, and
a wrong clock may not cost a right answer. So the deletion holds, as the operator chose a backup that has it, and the laptop's copy can be pasted.

**Tests.** `TestADeletionInABackupTakesNoLaterWords`, which is expected to fail, and `TestAWriterKeepsACopyOfABookThatABackupHasDeleted`, in client.

**Failed attempt.** Where the order could not be known, the words were kept: if a laptop had edits that the deleting log never had, and its branch was not known to
be lost at the deletion, the owner added its whole text under that name, marked `recovered`. The test passed. But deletions that were the later were undone too,
and the deleted book showed in the next one of its name ([CA1](CA1-a-deleted-book-came-back-in-the-next.md)). A copy on a laptop can be pasted, and
what the wrong readers have seen cannot be taken back, so it was undone. A narrower rule would still have to give both histories above the same answer.

**Attacked.** With a deletion between a second restore and a third, the attempt broke.
