# ED27: leaving or discarding kept the copies from fallbacks

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** `copies()` still returned the whole book.

**Cause.** Nothing deleted them.

**Fix.** `discard` removes them. So does `leave`, unless no page has had the notice of the fallback: then both the copies and
the notice stay, and `leave` says so.

**Test.** "discarding a manuscript also removes the copies…" and "leaving keeps the copy…" in `web/test/storage.test.ts`.
