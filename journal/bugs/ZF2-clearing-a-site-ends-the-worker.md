# ZF2: clearing a site's data at the wrong moment ends the worker

**Found by** CI, in which `eviction.test.ts` was ended by its limit of five minutes on a test.

**How it showed.** A writer has unsent edits, and the site's data is cleared while the page is open. The edits should be stored again.
Instead the manuscript became read-only with the error "AbortError", and the edits were on no disk. The test waited for ever for the state `writing`.
With six copies of that test on five cores, it happened once in 62 runs.

**Cause.** `idb` makes a promise for the end of every transaction, also one that only reads or upgrades. Only commits handled theirs.
Clearing aborts whatever is running, and the worker ends at any rejection that nobody handles. Which transaction it was in that run was not recorded.
By reading, a commit had been aborted, and the next had reopened the database while it was still being cleared.

**Fix.** Reads and the upgrade handle that promise. Their requests fail too, and that failure already led to another try.
The store of images uses no `idb`, and has no such promise.

**Cost.** None.

**Test.** "Unsent edits are stored again after an abort while a cleared database is made again", and "…is read again", in `eviction.test.ts`.
Both failed with "AbortError" before the fix. After it, the first test passed 240 times under the same load.
