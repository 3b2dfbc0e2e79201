# LM5: a short absence waited for a thaw

**Found by** the tester of the cluster's limits.

**How it showed.** While many cold laptops returned, a writer who had been offline for a minute waited 38 s to save one word.

**Cause.** That laptop needed only entries from the file. But no file was read while the book's thaw was under way, or waited for a core.

**Fix.** The file is read beside a thaw, once for each ask that entries may answer. A laptop that has missed a cut of a shelved book may still need a thaw.

**Cost.** One more reading of the file.

**Tests.** `TestAShortAbsenceDoesNotWaitForAnotherLaptopsThaw`.
