# TP2: each dead import in a manuscript's queue cost the next import 10 s

**Found by** the tester who checked the record against every promise, on real processes.

**How it showed.** A server was killed, or stopped, with 13 imports of one book queued. The next import, through a healthy server, got 503 after 120 s.

**Cause.** `takeTurn` and `awaitImports` gave each import a whole turn once it was first in the queue, though it had long been dead.

**Fix.** An import that retires the first also has the owner retire those between them that are not connected, by the new call `RetireAbsent`.
A live one keeps its place, and gets its whole turn. One that is just reconnecting starts again, as the last.

**Tests.** `TestDeadImportsHoldUpTheNextForOneTurnAltogether` and `TestAnImportThatQueuesBehindADeadOneKeepsItsPlace`, in internal/api.

**Cost.** A call for each import in between. An owner of 1.0 ignores it.

If no import follows, see [TU3](TU3-a-dead-imports-pin-stayed.md).

**Attacked.** On real processes. With 15 imports queued on a killed server, the next took 10 s. Twelve clients made 573 imports of one book through eight kills and pauses of servers and owners;
each of 902 reads was just one import's text. But a server that is paused still counts as connected, so its imports cost 10 s each, and the next got 503 after 120 s (TQ2; so it was before).
