# HP4, HP17, HP18: a file's record of its comments was not followed

**Found by** the tester of a publisher's backend.

**How it showed.** Deleting all comments did nothing. An old file resolved a thread that had been reopened. In a copy of the book, it revived deleted remarks.

**Cause.** A file with no anchors was taken to say nothing. The record lacked reopenings, and counted only under its own book's name.

**Fix.** A file that has the record always says something. The record has each thread's last reopening, and counts in any book that has one of its threads.

**Cost.** A file that 1.2 exported cannot resolve, or take off, a thread that was ever reopened.

**Tests.** `TestAFileCanDeleteAllOfItsComments`, `TestAFileDoesNotResolveAThreadThatWasReopenedSince` and `TestAFileRevivesNoRemarkInACopyOfItsBook`.
