# ST15: a partition whose log had grown long could never be taken over

**Found by** the outside reviewer of 1.0's store.

**How it showed.** Every takeover ran out of time, and only an owner can trim.

**Cause.** The log was read in one reply within ten seconds, and nothing bounded it.

**Fix.** It is read in pages. A takeover that runs out of time gives the next one twice as long. At 512 MiB the partition takes no more
edits until it can trim.

**Test.** `TestAPartitionWithALongLogIsTakenOver`, `TestALongPartitionLogIsReadInPages`.

**Attacked.** The bound on the log had no test. It holds, and edits go on after a trim: `TestEditsWaitWhileAPartitionsLogIsFull`.
