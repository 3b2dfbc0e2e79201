# SM1: a slow import made the next one on its server run out of time

**Found by** somebody reading the cost of the fix for LE1.

**How it showed.** By reading the cost of [LE1](LE1-a-slow-import-was-overtaken.md). An import waited for one of its own server until its own deadline. So a writer's
slow imports could keep every other import and restore out of a manuscript. That breaks D64: one that holds up another is retired.

**Cause.** LE1's fix put no bound on the wait.

**Fix.** An import waits for those of its own server only while it has over half of its time left. After that it gives each 10 s, as in 1.0.

**Test.** `TestASlowImportIsRetiredBeforeTheNextOnItsServerRunsOutOfTime`, in internal/api.

**Cost.** An honest import gets 503, and can be repeated, if it holds up another for 10 s once that has been under way for a minute, or 4.5 on a small machine.

**Attacked.** On an overloaded machine, a server of 2 GB exported the full-size book and imported it again in 41 to 82 s, well within its 4.5 minutes. A larger server
that is as overloaded may pass its minute. Through two servers the limit is 10 s, as in 1.0.
