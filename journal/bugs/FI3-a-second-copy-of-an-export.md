# FI3: a second copy of an export undid the first one's import

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** Two readers' replies were saved as `draft.md` in turn. The second import took back the first reader's changes.

**Cause.** `FILE.stet` matched any file with that name and stamp, so the second copy passed for a later state of the first.

**Fix.** `stet import` writes the new version into the file itself, atomically and only if the file is unchanged since it was
read. `FILE.stet` is only for files that name no version.

**Test.** `TestASecondCopyOfAnExportUndoesNothing`, `TestAWordFileCanBeImportedAgainAndAgain`.

**Cost.** The command changes its input file. A program that still has the old copy open saves the old stamp, and that is merged
as a second copy would be.

**Attacked.** Restamping was tried with owners, links, another manuscript and 1.0's records. That found [BI1](BI1-restamping-took-the-file.md), [BI2](BI2-a-trial-import-lost-the-base.md) and
[BI3](BI3-the-records-of-1.0-were-ignored.md).
