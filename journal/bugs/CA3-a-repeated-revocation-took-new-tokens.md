# CA3: an old revocation that was stored twice took its subject's new tokens

**Found by** somebody attacking the fix for SM2.

**How it showed.** As in [SM2](SM2-an-old-revocation-took-new-tokens.md), if the log had the same revocation twice, as after a request that was repeated within the second.

**Cause.** The server struck the first off its list of lost ones, and so took the second for news.

**Fix.** It keeps what the log had apart from what it must still give back.

**Test.** `TestAnOldRevocationThatComesBackSparesTheTokensIssuedSince`, in internal/api.

**Cost.** None.

**Attacked.** By reading, with a log that goes back twice. Nothing was found.
