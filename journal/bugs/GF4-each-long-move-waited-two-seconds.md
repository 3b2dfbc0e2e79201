# GF4: each long move waited two seconds

**Found by** the tester of the core.

**How it showed.** Twenty long moves under a cold pin took 40 s to be saved, with the service idle.

**Cause.** A long push comes in parts, and a batch takes nothing behind it. The owner still waited its full 2 s for the rest of the backlog, each time.

**Fix.** A batch does not wait for a laptop that has a part in its inbox.

**Cost.** None. Each long move still has a graft of its own.

**Tests.** `TestABatchDoesNotWaitForWhatIsBehindALongPush`.
