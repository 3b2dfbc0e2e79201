# FI9: naming an automatic version hid the text that it was kept for

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** A version from before the sweep of an accepted deletion had the chapter until somebody named it.

**Cause.** Hidden text was shown only while the version's reason was `deletion`, and naming changes the reason.

**Fix.** Such a version is stored without the marks that hide text. One that 1.0 stored is rewritten so when it is named.

**Test.** `TestNamingAVersionDoesNotChangeWhatItReads`, in internal/api;
`TestNamingAnOldVersionTakesOffItsHidingMarksAndSparesLaterOnes`, in internal/versions.

**Cost.** None.
