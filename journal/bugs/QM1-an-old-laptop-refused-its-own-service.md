# QM1: a laptop from 1.2 refused its own reinstalled service

**Found by** the tester of upgrades and the operator's tools. It was never released.

**How it showed.** A service lost its disk, and was reinstalled with the same address and secret. A laptop that had last synced under 1.2 called it another service, and advised discarding the only copy.

**Cause.** Release 1.2 stored no address, and a fix for [LS14](LS14-two-services-books-are-merged.md) took a missing one for a different one.

**Fix.** That part was undone. The tester's case and its control pass.

**Cost.** LS14 is open again for such laptops.

**Test.** "a laptop that has never synced under this release refills its reinstalled service" in `web/test/old-laptops.test.ts`.
