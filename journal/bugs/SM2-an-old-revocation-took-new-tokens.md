# SM2: an old revocation that came back took its subject's new tokens

**Found by** somebody attacking the fix for AX1.

**How it showed.** A server read an empty log of revocations, and then the whole one again, as when it is left running through a restore.
Everybody who had ever been revoked by subject lost the token that they had been given since, on every server.

**Cause.** Since [AX1](AX1-fast-clock.md)'s fix, a new revocation covers the tokens that the server was shown before, whatever their dates. It took
the old ones for new.

**Fix.** One that the server has read before is not news.

**Test.** `TestAnOldRevocationThatComesBackSparesTheTokensIssuedSince`, in internal/api.

**Cost.** None.

**Attacked.** With a revocation that the log has twice, it failed ([CA3](CA3-a-repeated-revocation-took-new-tokens.md)).
