# AC12: a revoked token finished a request that it held open

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** An admin held back the body of a discarding restore, was revoked, and sent it. She got 401, and the manuscript
was empty.

**Cause.** The token was checked once, before the body.

**Fix.** A small body is read before the request is let in. At the end of a large one the revocations and the access hook are
asked again. A revocation also ends the requests that are under way, including uploads, streams, and imports that wait for a
place.

**Test.** `TestARevokedTokenCannotFinishARequestThatItHeldOpen`, `TestARevocationEndsAnUploadThatIsUnderWay`.

**Attacked.** By reading each route for work that outlives its token. Revoking did, and confirming a backup: BA4.

**Attacked again.** With a token that expires during a large body (SM3, fixed).
