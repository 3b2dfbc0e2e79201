# ED14: nothing was saved once the browser had closed the database

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** After the site's data was cleared, every edit stayed at "Saving…".

**Cause.** Both IndexedDB stores opened once, and ignored `close`.

**Fix.** They reopen after a close or a failure. The text's store then compares the end of each log with what it had
committed, and the engine rewrites every loaded manuscript that differs, at once and not only at its next edit. Until then
its unsent edits count as unwritten.

**Test.** "typing is saved after the browser has closed the database…" in `web/test/editor-faults.test.ts`.

**Limits.** Clearing destroys what was only on the disk: unsent images, and the unsent edits of manuscripts that were not in
memory.
