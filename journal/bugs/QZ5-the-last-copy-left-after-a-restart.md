# QZ5: the last copy could leave after a restart

**Found by** the tester of the operator's tools.

**How it showed.** With backups and no archive, Ann typed and left, since Ben had her words. The service restarted, Ben left too, and a restore lost the words.

**Cause.** A new owner cannot order a backup and the edits of one window. In that doubt it let go of any laptop that had not itself edited.

**Fix.** That guess is deleted. In doubt every writer keeps its copy.

**Cost.** From a takeover until the next backup, the last writer is also held in a book that has not changed, if it has not been cut since its last edit. So it is after a restore.

**Test.** `TestTheLastCopyIsKeptAfterARestartThoughItsLaptopHasOnlyRead`.
