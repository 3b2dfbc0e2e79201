# QC2: a restore lost all that was saved since a discard

**Found by** the tester of the operator's tools.

**How it showed.** A book was discarded after the backup, and written in. After the restore one word was typed first, and the laptop's chapter stayed in its copy.

**Cause.** Saved text passed only between logs with the same erasures, and a discard is logged as one.

**Fix.** It passes between logs of one book, unless the receiving one has made a discard since they parted (`Ledger.TakesTextOf`). The state is merged by paragraphs against the backup. A state from before the discard then adds nothing.

**Cost.** None.

**Test.** `TestWhatWasSavedSinceALostDiscardComesBack`.

**What stays.** If the operator repeats the discard before the laptop is back, the chapter is only in its copy. See [QM3](QM3-a-new-discard-was-taken-for-a-repeat.md).
