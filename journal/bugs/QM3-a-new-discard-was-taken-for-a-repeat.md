# QM3: text that was discarded after a restore came back

**Found by** the tester of the fix for QC2, which had caused it.

**How it showed.** A lost log's text was merged and then discarded. A laptop that had only read it brought it back.

**Cause.** Each log had one discard, so the new one was taken for a repeat of the lost one. Nothing tells those apart.

**Fix.** Text passes only from a log that has seen every discard of this one, as for deletions.

**Cost.** A repeated discard takes what was saved since the first, as in 1.2. The guide says to wait for the laptops.

**Test.** `TestWhatWasSavedSinceALostDiscardComesBack`.
