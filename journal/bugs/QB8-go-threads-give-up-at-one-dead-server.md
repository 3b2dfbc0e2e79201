# QB8: Go's `Threads` gave up at one dead server

**Found by** the tester of the clients.

**How it showed.** It listed no threads, and the next remark was unverified for good.

**Cause.** Any `LinkError` was taken for a service that cannot be reached.

**Fix.** It waits until it follows, or has dialled each server in vain.

**Cost.** None.

**Test.** `TestThreadsWaitForTheNextServer`.
