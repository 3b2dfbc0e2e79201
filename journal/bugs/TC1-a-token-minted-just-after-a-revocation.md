# TC1: a token that was minted just after a revocation was refused for good

**Found by** a tester of the core, on real processes.

**How it showed.** A backend revoked a subject, waited for the answer, and minted the subject's next token. 19 of 20 such tokens got 401, for ever.

**Cause.** Tokens are dated in whole seconds, so a revocation covers all of its second. The API answered within milliseconds.

**Fix.** A subject's revocation is answered once its second is over. It takes effect as early as before.

**Test.** `TestATokenThatIsMintedOnceARevocationIsAnsweredWorks`, in internal/api.

**Cost.** Revoking a subject takes up to a second. A minter whose clock is slow must still wait for as long as it is behind.

**Attacked.** On real processes. The first case passes. In 120 more revocations, half of them beside a server of 1.0, the next token worked at once on both servers, and the old one was refused.
A subject that revokes itself gets its 201. Nothing broke.
