# SY19: a Go laptop could not be opened on a full disk

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** `Open` failed with "database or disk is full".

**Cause.** Three settings, and the recovery of the journal, wrote at every start.

**Fix.** Those settings are made only for a new file. If the journal cannot be folded it is read where it is, and the first
commit that succeeds folds it.

**Test.** `TestALaptopOpensOnAFullDisk`, and on a real file system `TestFailedWritesAndKillsLoseNothingAcknowledged`, in
`client`.
