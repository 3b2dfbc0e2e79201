# QB9: a refused call of the API did not renew the token

**Found by** the tester of the clients.

**How it showed.** A backend with no open manuscript got 401 until its revoked token neared expiry.

**Cause.** Only the engine reported refusals.

**Fix.** A 401 makes the renewal due. The call itself still fails.

**Cost.** None.

**Test.** `web/test/jams.test.ts`.
