# SM1: a slow import made the next one on its server run out of time

**How it showed.** By reading the cost of [LE1](LE1-a-slow-import-was-overtaken.md). An import waited for one of its own server until its own deadline. So a writer's
slow imports could keep every other import and restore out of a manuscript. That breaks D64: one that holds up another is retired.

**Cause.** LE1's fix put no bound on the wait.

**Fix.** An import waits for those of its own server only while it has over half of its time left. After that it gives each 10 s, as in 1.0.

**Test.** `TestASlowImportIsRetiredBeforeTheNextOnItsServerRunsOutOfTime`, in internal/api.

**Cost.** An honest import that keeps another waiting for a minute gets 503, and can be repeated. On a small machine it has 4.5 minutes.
