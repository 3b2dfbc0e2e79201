# FI20: after `stet export > FILE`, an import could skip the file's change

**Found by** 1.0's developers, whose notes admitted it. The outside reviewer of 1.0's files, versions and backups showed it with a test.

**How it showed.** After a restore, the same change to a fresh export was not made, with status 0.

**Cause.** The new export had the old stamp, so the old `FILE.stet` matched it.

**Fix.** See [FI3](FI3-a-second-copy-of-an-export.md). So that it is not taken for a repeat ([AU3](AU3-a-repeated-import.md)), an
export of a version whose stamp has been imported gets the next number: `DIGEST.1`.

**Test.** `TestAFreshExportThroughThePipeIsImportedInFull`, `TestTheSameChangeToAFreshExportIsNoRepeat`.

**Cost.** An export with its version reads the versions once more. To 1.0, a numbered stamp is none.
