# QK11: `threads.saved()` came before the first certificate

**Found by** the tester of the API's fixes.

**How it showed.** A program waited for that, closed, and commented offline. Its remarks were unverified for good.

**Cause.** Only signing waited for the certificate.

**Fix.** `saved()` waits as signing does: for the first attempt, and at most 3 s.

**Cost.** That wait, once for each laptop.

**Test.** `web/test/first-certificate.test.ts`.
