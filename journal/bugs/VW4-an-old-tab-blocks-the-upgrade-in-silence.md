# VW4: a tab of 1.4 that had lived through a clearing kept new tabs waiting, with no word

**Found by** the reviewer of the browser's fixes.

**How it showed.** `open()` neither resolved nor rejected until the old tab was closed.

**Cause.** Its locks were out of sight, so none could be stolen, and its connection blocked the database's new version.

**Fix.** After 10 s of that, the new tab fails, and says to close the old one. Nothing can make that worker let go.

**Test.** `web/test/mixed-tabs.test.ts`, "a new tab says so…".
