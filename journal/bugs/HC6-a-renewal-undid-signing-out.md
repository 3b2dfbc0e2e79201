# HC6: a renewal in another tab undid signing out

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** She signed out in one tab while another waited for the provider to renew her token. That tab then stored the new token and refresh token,
so the browser's next user was signed in as her.

**Cause.** The renewal did not look again after its wait.

**Fix.** If her token has gone meanwhile, it removes what the provider has sent.

**Test.** "a renewal that is under way in another tab does not sign her in again", in web/test/sign-in.test.ts.

**Cost.** None.
