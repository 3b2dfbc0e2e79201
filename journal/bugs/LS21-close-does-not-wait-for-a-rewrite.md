# LS21: `close()` did not wait while a cleared database was stored again

**Found by** the tester of laptops' storage.

**How it showed.** The site's data was cleared, the application closed the laptop, and its acknowledged edits were gone.

**Cause.** `close()` waited only for the page's own pending edits.

**Fix.** It also asks the engine, until no manuscript is `unwritten`, open or not.

**Cost.** Closing a laptop with unsent edits takes one call to the engine.

**Test.** "closing waits until…" in `web/test/eviction.test.ts`.
