# OQ8: the end of a recovery erased a living book

**Found by** the tester of the operator's tools.

**How it showed.** A backup from a book's time in the trash was restored. When the recovery was ended, the book was erased, and the next backup replaced the last copy.

**Cause.** That of [OQ7](OQ7.md).

**Fix.** A book that was put in the trash before a restore or a loss stays at least 14 days beyond it, and the list says so.

**Cost.** It stays that long even if nobody had taken it out.

**Test.** `TestTheTrashKeepsItsLaw`; `TestABookThatNobodyOpensIsErasedOnADateThatIsSeenToCome`.
