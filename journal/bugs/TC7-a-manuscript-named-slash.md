# TC7: a manuscript named "/" could not be exported or deleted

**Found by** a tester of the core, on real processes.

**How it showed.** It synced and was listed, but every route that names a manuscript answered 404 or 405.

**Cause.** Go's router takes the segment `%2F` for a path's trailing slash.

**Fix.** As for the dots of [CE1](CE1-javascript-could-not-name-dots.md), the API takes the name with a tab after it. The commands and both clients send it so.

**Tests.** `TestCommandsReachNamesThatMeanSomethingInAPath` in cmd/stet, and the test of such names' images in web/test/files.test.ts.

**Cost.** None. Clients of 1.0 still cannot reach that name through the API, though they sync it.

**Attacked.** On real processes, also beside 1.0. The first case passes, as do imports, cuts, backups and deleting its comments. Grants on other names do not reach it, and other names with a tab are refused.
An image that a server of 1.0 refuses arrives after the upgrade. That showed an older fault, [TM3](TM3-a-refused-image-counted-as-saved.md): for a refused image, Go's `WaitSaved` could return nil.
