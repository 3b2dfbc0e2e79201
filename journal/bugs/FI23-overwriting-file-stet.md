# FI23: `stet import NAME FILE` overwrote any `FILE.stet`

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** A backup called `book.stet` became one line of JSON.

**Cause.** Saving the record did not check what was there.

**Fix.** It replaces only a record, and otherwise prints the hint about `--base`.

**Test.** `TestAnImportDoesNotOverwriteAnotherFile`.

**Cost.** None.
