# ED24: a damaged manuscript could not be discarded

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** `open`, `leave` and `discard` all failed.

**Cause.** `leave` returned the error of loading first, and that error was kept for good.

**Fix.** `discard` needs no loaded text. A manuscript that fails to load is forgotten, so the next call reads it again.

**Test.** "a manuscript whose local copy is damaged…" in `web/test/storage.test.ts`.
