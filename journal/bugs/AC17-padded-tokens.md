# AC17: a reader could delay everybody's revocations

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** Hundreds of connections that were renewed with 1 MB of unsigned token kept somebody else's revoked connection
open for 16 s.

**Cause.** Only the first frame with tokens was bounded, and every connection's tokens were parsed again after each revocation.

**Fix.** Every such frame is held to 32 kB, and only valid tokens are kept. After a revocation their verified claims are compared
with the list, and only the connections that it covers are verified again.

**Test.** `TestPaddedTokensDoNotDelayARevocation`.
