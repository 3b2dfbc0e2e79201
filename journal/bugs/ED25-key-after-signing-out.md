# ED25: signing out left the key that signs comments

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** The next person at that browser could sign as her.

**Cause.** Only the tokens were removed.

**Fix.** The key is removed too, and a request for a certificate that is under way does not store it again.

**Test.** "signing out leaves no key…" in `web/test/editor-faults.test.ts`.
