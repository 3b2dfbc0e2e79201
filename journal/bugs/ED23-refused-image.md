# ED23: a refused image kept its manuscript from being saved, even once deleted

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** The error stayed, and later images waited behind it.

**Cause.** Every unsent image was retried for ever, and sending stopped at the first refusal.

**Fix.** Both clients go on past a refusal. A refused image that the text no longer shows stays for an undo, and stops
counting. An undo makes it unsent again.

**Test.** "an image that the service has refused…" in `web/test/slow/storage.test.ts`;
`TestARefusedImageWaitsUntilItIsTakenOutOfTheText` in `client`.
