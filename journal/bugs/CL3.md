# CL3: a demoted writer's rewordings became extra remarks

**Found by** the tester of the clients, in Node. The code is that of every client.

**How it showed.** Offline, Bob reworded "Pay him 500" to "Pay him 50", and deleted another thread of his. He returned with a token that may only comment. The old wording stayed as the verified one, the new one was an unverified reply, and the deleted thread stayed.

**Cause.** A laptop that may only add took every deletion in its outbox for one that it could never have made. Its fallback dropped those, and appended what had been typed.

**Fix.** The laptop stores whether it had been told that it may only add before it deleted anything (`beganAsAdder`). If not, its edits wait as they are, as a former writer's text does. That is the eighth flag of its identity, so `wire.Writer.Flags` writes a number, as its reader always expected.

**Cost.** His comments on that book stop syncing, with the refusal as their error, until he may write again or discards them. The book's own outbox goes on, so a deleted thread has no highlight meanwhile. Sending his own changes as retractions would spare that, and was not tried.

**What is left.** A disk of release 1.4 or earlier does not say which role it had. Until its first sync it counts as a commenter's, since a real commenter's deletion would otherwise wait for ever. So a writer who is demoted between his last sync with 1.4 and his first with 1.5 still meets the bug.

**Tests.** `TestAWritersRewordingWaitsWhileHeMayOnlyAdd` and `TestADeletionOnAnOlderDiskHoldsUpNoLaterRemark`. The deleter in `TestACommentersDeletionHoldsUpNoLaterRemark` was a former writer, and is now a commenter.
