# QC13: a refused restore upgraded the old directory

**Found by** the tester of the operator's tools.

**How it showed.** A restore into a directory of 1.1 was rightly refused, but 1.1 then no longer started there.

**Cause.** The store was started, which raises its format, in order to ask whether it was empty.

**Fix.** The format in its identity file is read first, and an earlier one is refused.

**Cost.** A restore that an earlier release left unfinished needs a new directory.

**Test.** `TestARefusedRestoreLeavesAnEarlierReleasesDirectoryAlone`.
