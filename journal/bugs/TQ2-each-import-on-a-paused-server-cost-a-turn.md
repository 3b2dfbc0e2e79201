# TQ2: each import on a paused server still cost the next import 10 s

**Found by** a tester of the fix for [TP2](TP2-each-dead-import-cost-the-next-a-turn.md), on real processes.

**How it showed.** A server was paused with 16 imports of one book queued. The next import, through another server, got 503 after 120 s.

**Cause.** `RetireAbsent` spared every import that was connected, and a machine that is paused, cut off or without power closes no connection.

**Fix.** It also retires one that the owner has not heard from for 10 s. An import that waits for its turn has nothing to send, so it calls `StillHere` every second.

Retiring all in between would have needed no call. But the waiting imports time out together, so the third could retire the second just as its turn begins.

**Tests.** `TestSilentImportsDoNotTakeATurnEach` and `TestAnImportThatHasQueuedForLongIsNotTakenForSilent`, in internal/api.

**Cost.** That call. An import whose server wakes after it was retired starts again, as the last.

**Attacked.** On real processes. With 15 imports queued on a paused server, the next took 11 s. Twelve clients made 937 imports of one book through thirteen rounds of kills and pauses of servers and owners;
each of 1,528 reads was just one import's text, and none took over 24 s. Nothing was found.
