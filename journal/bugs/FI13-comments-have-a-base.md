# FI13: an unchanged Word file brought back deleted comments, and resolved reopened ones

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** The thread that had been deleted since the export was back.

**Cause.** Only the text had a base. The file's threads were compared with the present ones.

**Fix.** An export writes its threads' ids, states and hashes of their remarks into custom properties (`document.Base`). Only what
differs from those is applied, which now includes reopening a thread.

**Test.** `TestAnUnchangedWordFileLeavesTheCommentsAlone`, `TestAWordFileCanBeImportedAgainAndAgain`.

**Cost.** About 100 bytes for each remark, before compression. A file from 1.0 has no base, and is compared with the present
threads.

**Attacked.** Files with no base are now handled too: [BI6](BI6-word-files-without-a-base.md).
