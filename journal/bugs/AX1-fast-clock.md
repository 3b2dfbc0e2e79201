# AX1: a token from a fast clock escaped the revocation of its subject (still open for exact revocations)

**Found by** the outside reviewer who checked 1.0's own notes, as a lead without a test.

**How it showed.** A token whose `iat` was after the revocation's time went on working, though it was minted before.

**Cause.** Revoking a subject compares the minter's clock with the server's.

**Fix.** A token that is over a minute ahead is refused. A server remembers every token that it is shown before its time, and
revokes it, in the store, if its subject is revoked later or was within the last minute.

**Test.** `TestATokenFromAFastClockIsRevokedWithItsSubject`.

**Cost.** A minter or server whose clock is over a minute wrong makes new tokens wait. With a fast minter, a token from the minute
after a revocation may be revoked too.

**Attacked.** With a slow clock on the revoking server and a lead of two seconds (BA2), and with tokens that have no id (BA3). Both broke it, and are fixed.

**Second fix.** A token that no server saw before its date still escaped. `stet revoke --subject` now reaches a minute ahead, which is
as far as a minter can be fast and still have its tokens taken. That costs the subject the tokens of that minute.

**Why it is a choice.** A minter that is 20 s fast makes a token just before the revocation. A right one makes the same bytes 20 s
later. No service can refuse the first and take the second. Backends that were written for 1.0 revoke a subject and renew its token at once,
so the API reaches ahead only with `ahead=true`, and the command has `--exact` for the same use. Those keep the gap.

**A failed attempt.** The API's default was made to reach ahead too. Four tests then failed, and two of them are 1.0's:
`TestRevokingClosesConnectionsOnEveryServerAndLasts` and `TestRevokingASubjectDropsTheHooksAnswers`. In the first, a laptop is given a token that was
minted just after the revocation. That token was refused for good, so its unsent edit never arrived, which breaks D85. It would hit every
backend that renews at once, whatever its clock. The gap needs a wrong clock, and 1.0's guarantees state it. So the default stays.

**A second failed attempt** reached ahead by default, and held the answer back until that minute had passed. A token that is minted after
the answer then works. AX1's test passed, and so did those two of 1.0. But every revocation of a subject took 60 s to answer, and
two other tests failed. A backend that gives up sooner and renews gets a token that is refused for good, as in the first attempt, and each
repeat shuts the subject out for another minute. That needs no wrong clock, so it is worse than the bug. No wait is long enough
for every clock, either. A backend that can wait has the same effect from `ahead=true` and a minute's pause.

**Tests.** `TestARevocationThatReachesAheadCoversAnUnusedTokenFromAFastClock` and `TestRevokingASubjectReachesAMinuteAheadUnlessItIsExact`.
`TestATokenFromAFastClockIsRevokedThoughItLiesUnusedUntilItsDate` uses the API's default, and is marked as expected to fail.

**Attacked again.** With a log of revocations that empties and comes back, which revoked good tokens (SM2, fixed).
