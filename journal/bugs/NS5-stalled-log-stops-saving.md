# NS5: a node whose log was not read saved nothing

**Found by** the tester of the cluster under stress, on real processes.

**How it showed.** A store node's standard error was a full pipe. At its next takeover a quarter of the books stopped being saved, while it said that it was ready.

**Cause.** Owners log under their locks, and the write blocked. Raft went on, so nobody took over.

**Fix.** `stet store`, `stet server` and `stet serve` log through a queue. Moving each call out of its lock would still have stopped the goroutine that made it.

**Cost.** A line is waited for up to 20 ms, and not at all behind another. With 10,000 lines waiting, further ones are dropped, and the log later says how many.
That includes the record of API calls. What waits is lost if the process is killed.

**Test.** `TestALogThatIsNotReadHoldsNothingUp`.
