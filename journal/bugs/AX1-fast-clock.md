# AX1: a token from a fast clock escaped the revocation of its subject

**How it showed.** A token whose `iat` was after the revocation's time went on working, though it was minted before.

**Cause.** Revoking a subject compares the minter's clock with the server's.

**Fix.** A token that is over a minute ahead is refused. A server remembers every token that it is shown before its time, and
revokes it, in the store, if its subject is revoked later or was within the last minute. Revoking a minute ahead was rejected,
since it would shut out every new token for that minute, with right clocks too. What is left: a token that no running server has
been shown until its stated time has come cannot be told from a later one.

**Test.** `TestATokenFromAFastClockIsRevokedWithItsSubject`.

**Cost.** A minter or server whose clock is over a minute wrong makes new tokens wait. With a fast minter, a token from the minute
after a revocation may be revoked too.
