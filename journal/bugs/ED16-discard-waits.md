# ED16: discarded edits came back in a browser

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** `discard` and then `close` left the manuscript on the disk 7 times of 10, and its edits were sent.

**Cause.** The engine answered before the removal was committed.

**Fix.** A removal is a commit of its own, and `leave` and `discard` are answered by its outcome. If it fails they reject,
and the manuscript is listed again.

**Test.** "edits that were discarded stay discarded…" in `web/test/editor-faults.test.ts`.
