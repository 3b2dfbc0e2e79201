# CL1: remarks that followed a new token were signed with the revoked key

**Found by** the tester of the clients, in Go, Node and Chromium.

**How it showed.** Ann's subject was revoked to change her rights, and she got a new token. For up to five minutes her remarks were "(unverified)", for good, and she could not reword them.

**Cause.** A laptop asked what had been revoked only by a timer, so it went on signing with a key that the revocation covered.

**Fix.** Both clients ask again at each new token, and a signature waits for the first attempt with the present one.

**Cost.** One call for each renewal of a token. On a silent network, a remark that is written just then waits up to 3 s.

**Tests.** `TestARemarkThatFollowsARevocationAndANewTokenIsSignedWithANewKey`, and the last of `web/test/threads.test.ts`.
