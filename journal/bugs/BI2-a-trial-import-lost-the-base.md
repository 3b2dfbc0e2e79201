# BI2: a file that was tried in another manuscript no longer merged into its own

**Found by** somebody attacking the fix for FI3.

**How it showed.** An edited export of `book` was imported as `trial`. Importing it into `book` then got 412, and its base was
written nowhere. 1.0 merged it.

**Cause.** Restamping replaced the version with one that only `trial` keeps.

**Fix.** When an import replaces a whole text, `FILE.stet` keeps the earlier version. It applies only to a file with the new
stamp, and only for another manuscript.

**Test.** `TestAFileThatWasTriedInAnotherManuscriptStillMergesIntoItsOwn`.

**Cost.** One more small file. It knows two manuscripts; a third may need `--base`.
