# OT21: a generation's names were never mended

**Found by** the tester of the operator's tools.

**How it showed.** Once a job had pruned the two oldest files, nothing was archived or restored.

**Cause.** Only those files listed the generation.

**Fix.** Its folder does too, and the shipper writes the files again.

**Cost.** One more listing in each check.

**Test.** `TestAnIdleStoreMendsTheNamesOfItsGenerationAndItsManifests`.
