# QJ10: the advised repeat with `--revocations` was refused

**Found by** the tester of the operator's tools.

**How it showed.** A few seconds after a restore with `--take-over`, the same command said that the stores were not empty.

**Cause.** They had begun the next generation, so the archive was no longer the one that had been restored.

**Fix.** If the archive is those stores' own, and they have all of it, the revocations are added.

**Cost.** None.

**Test.** `TestRevocationsCanBeAddedOnceTheArchiveIsTakenOver`.
