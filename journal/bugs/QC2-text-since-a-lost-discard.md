# QC2: a restore lost all that was saved since a discard

**Found by** the tester of the operator's tools.

**How it showed.** A book was discarded after the backup, and written in. After the restore one word was typed first, and the laptop's chapter stayed in its copy.

**Cause.** Saved text passed only between logs with the same erasures, and a discard is logged as one.

**Fix.** It passes between logs of one book, unless the receiving one has made a discard since they parted (`Ledger.TakesTextOf`). The state is merged by paragraphs against the backup. A state from before the discard then adds nothing.

**Cost.** None.

**Test.** `TestWhatWasSavedSinceALostDiscardComesBack`.

**The rest.** If the operator repeats the discard before the laptop is back, nothing tells that from a new one ([QM3](QM3-a-new-discard-was-taken-for-a-repeat.md)).
So the discard holds, and the laptop's state is kept as a named version, as in [WC5](WC5-two-books-of-one-name.md). `TestWhatWasSavedSinceADiscardOutlastsItsRepeatAfterARestore`.
