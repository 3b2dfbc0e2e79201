# EN14: a malformed HTML tag was misread

**Found by** the outside reviewer of 1.0's engine.

**How it showed.** `FuzzParseClosed` failed on `<b<><b>x</b<>M`, and left a file that failed `make test`.

**Cause.** `tagAt` ends a name at "<", where the parser goes on. So `disguise` renamed a tag that is not `<b>`.

**Fix.** `disguise` leaves a tag alone if "<" follows its name.

**Test.** `TestATagWhoseNameRunsIntoAnotherIsReadAsABrowserDoes`.

**Cost.** None.
