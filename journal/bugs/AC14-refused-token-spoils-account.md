# AC14 (ED21): a stranger's link, or a revoked token, disabled an account in the editor

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** A link with an unsigned token full of spaces stopped all syncing for good. A forged or revoked token that
claimed more was used for every call, so images were never sent.

**Cause.** The editor stored whatever it could read, and always chose the token that claimed most.

**Fix.** Only three base64url parts of bounded length are a token. A call that gets 401 is made again with the next token, and the
refused one ranks last for ten minutes. The editor asks the service about a person's tokens when there are several, and puts those
that it takes first. A link's token pushes out no other until the service has taken it.

**Test.** Three tests in `web/test/hostile.test.ts` about strangers' links and a revoked token, and one in
`editor-faults.test.ts`.
