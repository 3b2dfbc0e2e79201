# OQ10: an archive of 1.3 kept one plain manifest for each partition

**Found by** the tester of the operator's tools.

**How it showed.** After the archive was given a key, the old generation went but for `G/P/copy`, which has books' names.

**Cause.** Release 1.4 keeps copies elsewhere, and no longer deleted that object.

**Fix.** It is deleted with its generation. An archive whose old generation 1.4 has already removed keeps it: delete `*/*/copy` there by hand.

**Cost.** One request for each partition of an old generation.

**Test.** `TestAnOldGenerationGoesWithTheCopiesOfRelease13`.
