# QP3, QP4: an archive had a call's second commit without its first

**Found by** the tester of the core.

**How it showed.** After an archive's restore, the repeat of a new thread got 201 with no highlight, and that of a copy with no comments.

**Cause.** A book and its comments can be in two partitions, which are archived at different moments. The repeat took the later commit's receipt as proof of the earlier one.

**Fix.** Each commit has its own receipt, and a repeat makes whichever is missing.

**Cost.** A keyed new thread adds a minor receipt to the book's ledger.

**Test.** `TestARepeatMakesWhicheverOfItsTwoCommitsAnArchiveLacks`.

**QP5,** from the same tester, had the same cause. A paused server marked the words after the call had been repeated elsewhere, and its thread deleted. The mark's receipt now overtakes that server. Its script passes; no Go test forces that order.
