# AP12: the clients hid that a write was not archived

**Found by** the tester of the HTTP API.

**How it showed.** With a failing archive, `edit` and `importFile` gave a plain success.

**Cause.** Only the command read `Stet-Archived`.

**Fix.** Their results have `archived: false` in JavaScript, and `NotArchived` in Go. The editor shows a warning.

**Cost.** None.

**Test.** `TestAnyOtherWriteEndsTheCoverOfAGoProgramsCall`; `web/test/keys.test.ts`.
