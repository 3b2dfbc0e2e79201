# HB6: opening a manuscript used up a fallback's notice, though nobody listened

**Found by** a fresh reader who was attacking the fix for BL7.

**How it showed.** A manuscript that had fallen back was opened and closed with no listener for notices, as when a page is left before its
editor has been drawn. The notice never came again, and `leave` deleted the copy.

**Cause.** With [BL7](BL7-a-frozen-page-swallowed-a-notice.md)'s fix, a page said that it had heard as soon as the notice arrived.

**Fix.** It says so when it gives the notice to a listener.

**Test.** "leaving keeps the copy from a fallback until the writer has been told of it" in `web/test/storage.test.ts`, which has one more step.

**Cost.** A program that never listens for notices keeps such copies until it calls `discard`.
