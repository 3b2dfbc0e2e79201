# QB10: a remark was unsigned just after a start with an expired token

**Found by** the tester of the clients.

**How it showed.** It read "(unverified)" for good.

**Cause.** The certificate was asked for again only after 5 s.

**Fix.** A new token is tried at once, and signing waits for that.

**Cost.** None.

**Test.** "a remark is signed as soon as…" in `web/test/jams.test.ts`.
