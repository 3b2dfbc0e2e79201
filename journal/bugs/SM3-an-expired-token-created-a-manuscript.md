# SM3: an import with an expired token created its manuscript

**Found by** somebody attacking the fix for AC12.

**How it showed.** An import began with a valid token, and its body ended after that had expired. It got 401, but left an empty manuscript (D62, D82).
A body may take any time, so that could be long afterwards.

**Cause.** The end of a large body checked the revocations and the hook. Expiry was noticed only when the import synced.

**Fix.** An import verifies its token again once its body has arrived.

**Test.** `TestAnImportWhoseTokenExpiresBeforeItsBodyEndsCreatesNothing`, in internal/api.

**Cost.** None. An image's upload may still end after its token, or a slow link could never send one. Its bytes are fixed by the hash that it began with.

**Attacked.** With a token that expires after the body has arrived, it failed ([CA4](CA4-a-token-that-expired-in-the-queue.md)).
