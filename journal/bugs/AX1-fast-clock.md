# AX1: a token from a fast clock escaped the revocation of its subject (partly still open)

**How it showed.** A token whose `iat` was after the revocation's time went on working, though it was minted before.

**Cause.** Revoking a subject compares the minter's clock with the server's.

**Fix.** A token that is over a minute ahead is refused. A server remembers every token that it is shown before its time, and
revokes it, in the store, if its subject is revoked later or was within the last minute. Revoking a minute ahead was rejected,
since it would shut out every new token for that minute, with right clocks too.

**Test.** `TestATokenFromAFastClockIsRevokedWithItsSubject`.

**Cost.** A minter or server whose clock is over a minute wrong makes new tokens wait. With a fast minter, a token from the minute
after a revocation may be revoked too.

**Attacked.** With a slow clock on the revoking server and a lead of two seconds (BA2), and with tokens that have no id (BA3). Both broke it, and are fixed.

**Still open.** A token that is dated after the revocation escapes if no running server is shown it before then, nor before its date.
`TestATokenFromAFastClockIsRevokedThoughItLiesUnusedUntilItsDate` is marked as expected to fail.

**Why the service cannot mend it.** A minter that is 20 s fast makes a token just before the revocation. A right one makes the same
bytes 20 s later. Neither talks to the service, and both tokens are first shown at their date. The second must work: "a token minted
afterwards works" is promised, and is how a user gets their unsent edits in. Revoking a minute ahead would break that promise with right
clocks too, and still miss a longer lead. With a clock that is known to be wrong, revoke again once its lead has passed.
