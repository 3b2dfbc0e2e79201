# TO7: a loss within a recovery kept that recovery's date

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After a restore, both laptops returned. Then Ann saved an edit and went away, and two disks were lost. `stet recovery` said that
everybody was back, so the operator ended it. Ann then fell back, and her paragraph was there twice.

**Cause.** `ReportLoss` left an open recovery as it was, since several nodes report one loss, and a new id would shut out the laptops of the first event.
But a laptop counts as back if it was seen since `Began`. The writers' wait went by that too, or by any adoption, and the recovery ended as if there had been no loss.

**Fix.** A node cannot tell a new loss from one that another has reported, so each report keeps the id, and moves `Began` and `Until` forward. Owners take their
partitions over when `Began` moves, so connected laptops ask again, and count as back. An adoption ends the writers' wait only for the owner that makes it; the next goes by the grant
that follows. A backup's identity includes `Began`, so one from between two losses is set aside.

Only store nodes report in this way. A laptop's proof goes through `ProvesLoss`, as before, which accepts none twice.

**Tests.** `TestALossWithinARecoveryWaitsForEveryLaptopAgain`, in internal/backup; `TestASecondLossInOneRecoveryDoesNotDeleteTheBackupFromBetweenThem`, in cmd/stet.

**Cost.** One more takeover for each node that reports the loss in a later second. A node that is always started with `--trust-disk` prolongs the recovery each time.

**A manuscript whose recovery had been ended by name** at first stayed out. Its writers did not wait, its laptops were not listed, and a cut could keep the lost edits from being adopted.
Only a new id takes it back in, and one for the whole cluster would shut out other books' laptops. So each ending is noted with the recovery's date, and once that has moved on,
the manuscript gets an id of its own (`internal/catalog/endings.go`). `TestALossTakesAManuscriptBackIntoARecoveryThatWasEndedForIt`, in internal/backup, shows it.
That costs a small record for each ending, and a read at each takeover after a loss. A server of 1.0 notes no ending. Such a manuscript, or one whose note is lost
while its ending is not, gets its recovery when a laptop proves the loss.

That much is **open**, and `TestALossTakesInAManuscriptWhoseRecoveryReleaseOneHasEnded` is expected to fail. Taking back in every ended manuscript that has no note was weighed, and not built: an owner reads the notes
only when it takes over, so it would reopen what has been ended since, and each id of a manuscript's own brings UB1 with it.

An ending that waited for its turn while a loss was reported was noted with the earlier date, so the next owner reopened that recovery. The date is now read at each try
(`TestAnEndingThatWaitedThroughALossIsNotUndoneByIt`). A loss between the note and the ending itself still reopens it, and it must then be ended again.
That is open too: `TestALossBetweenAnEndingsNoteAndTheEndingDoesNotUndoIt` is expected to fail. The note and the ending are in two logs, and no write covers both. A later note would hide a loss just after the ending, which must reopen the recovery.

**Attacked.** On three real store nodes. After a restore and then two lost disks, the absent laptop was listed and the merge was exact, also with the server left running, and for a book made in between.
A node that returned late, and plain restarts, did not move the date. Two faults were found. A name that was deleted and used again in the first recovery stays out of the second, like one
that was ended by name, and a paragraph doubled (TQ1; so it was before). And the fix caused one: if the adoption and its grant fall in the recovery's first second, the next owner makes new writers wait again (TQ3).

A second attack found that a book which was ended by name and taken back in is merged by paragraphs if a laptop of another book returns first. It was exact before it had an id of its own (UB1).

Reading the date at each try was attacked only with load. 250 clients deleted 750 books in a recovery, on a busy machine. Side by side, that took 45 to 73 s, against 34 to 37 s before. In the busiest run 177 got 503, which is safe to repeat.

**Closed in 1.2** by [histories that have ids](../histories-have-ids.md).
