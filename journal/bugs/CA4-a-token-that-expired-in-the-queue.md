# CA4: an import whose token expired while it waited created its manuscript

**Found by** somebody attacking the fix for SM3.

**How it showed.** As in [SM3](SM3-an-expired-token-created-a-manuscript.md), an import got 401 and left an empty manuscript. Its body had arrived in time.

**Cause.** The token was verified again before the wait for a place and the parsing, which can take minutes.

**Fix.** It is verified after those, just before the manuscript is made.

**Test.** `TestAnImportWhoseTokenExpiresWhileItWaitsCreatesNothing`, in internal/api.

**Cost.** None.

**Attacked.** By reading: nothing is written before the check in its new place.
