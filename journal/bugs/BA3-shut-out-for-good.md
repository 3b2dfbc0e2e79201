# BA3: after a revocation, a fast minter's new tokens were refused for good

**Found by** somebody attacking the fix for AX1.

**How it showed.** With a provider that is over two seconds fast and gives tokens no id, a subject who had been revoked once never got
in again, as long as they tried at least once a minute.

**Cause.** AX1's fix revokes an early token that is shown within a minute of the revocation. For a token without an id it did so by
revoking the subject again, and that began another minute.

**Fix.** Such a revocation says that it `amends` another, and the minute counts only from those that somebody has asked for.

**Test.** `TestARevokedSubjectGetsInAgainThoughItsMinterIsFast`.
