# The load's check took late edits for lost, and passed long waits

**Found by** the run of release 1.4 at full size.

**How it showed.** Edits that waited for five minutes were reported as lost, though co-editors then got them. A wait of four minutes passed.

**Cause.** Any edit that the cluster lacked at the check was lost. And the run waited for as long as anything made progress.

**Fix.** An edit is `late` if its laptop was still sending, and nobody had seen it in the log, when the check asked the cluster. Every other that is missing is `lost`, as before. Both fail the run.
So does a wait of over `--end-within`, 10 s, after the typing or after the last laptops' return. The tests that run the load beside faults set no such limit, since they must not depend on a machine's speed.

**Test.** `TestTheCheckTellsLateFromLostAndFailsOnEither`.
