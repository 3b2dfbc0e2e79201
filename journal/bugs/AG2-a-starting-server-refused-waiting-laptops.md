# AG2: a starting server refused the laptops that had waited for it

**Found by** an independent auditor of the fixes, on real processes.

**How it showed.** `make trials SEED=31021` failed: after the whole cluster was killed, saving resumed in 4.2 s, where 4 s are allowed.
Side by side, the nodes of 1.0 took 2.9 to 3.3 s, and these 3.2 to 5.1 s. Nothing was lost.

**Cause.** A server takes no token until it has read the revocations afresh. It began that read, and accepted connections at once.
Laptops that had waited at its port came within those milliseconds, were refused, and paused for up to 2.7 s more.

**Fix.** `api.Mount` waits for that read, for at most 4.5 s, so that a server whose store is silent can still say so.

**Test.** `TestAServerTakesTokensFromTheMomentThatItCanBeReached`, in internal/api.

**Attacked.** By reading: the wait is bounded, and tokens are still refused if it ends without the revocations.

**Checked.** `make trials SEED=31021` passes with it, and that outage ends after 2.9 s. The wait was also read for a silent store and for a signal during the start: both end it.
