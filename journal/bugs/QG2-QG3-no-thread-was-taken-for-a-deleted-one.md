# QG2, QG3: a mark with no thread was taken for a deleted thread's

**Found by** the tester of the fixes to files and versions.

**How it showed.** A restore dropped a program's own comment marks. A comparison listed a highlight that the restore then refused, for ever.

**Cause.** The fix of ER22 guessed that a thread had been deleted if there was none, and only the restore did so.

**Fix.** Naming a version notes which of its comments have threads. Only those count as deleted later, and comparing and restoring share that reading. A cut does not read the comments, so ER22 is back for a thread that no named version saw. A note of each deletion among the comments would cure that, but every laptop would have to write and check it.

**Cost.** Naming a version, and comparing one, read the comments. Eight bytes for each thread, for good.

**Tests.** `TestListedChangesAreRestoredThoughAThreadIsDeletedAndAMarkHasNone`.
