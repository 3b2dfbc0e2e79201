# ED18: a comment made itself and the one before vanish

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** After a fallback with no base, the next comment and the recovered one no longer showed.

**Cause.** The fallback leaves no line break at the end, and the next note was appended to that line.

**Fix.** `addNote` starts a new line if it must. That is not enough, since a note can be added while the fallback is on its
way. So both readers also split a line between two notes, which brings back the comments that had vanished.

**Test.** "a comment that is added after a fallback…" and "two notes on one line…" in `web/test/storage.test.ts`.
