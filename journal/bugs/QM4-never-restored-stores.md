# QM4: stores that were never restored were said to be

**Found by** the tester of the fix for QJ10, which had caused it.

**How it showed.** A restore of an old copy of the archive, with `--revocations`, into the running stores succeeded and restored nothing.

**Cause.** Any store that had written the archive counted.

**Fix.** They must also be in the recovery of a restore, and the message says that nothing was restored.

**Cost.** None.

**Test.** `TestRevocationsCanBeAddedOnceTheArchiveIsTakenOver`.
