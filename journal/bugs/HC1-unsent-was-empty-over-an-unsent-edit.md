# HC1: `unsent` was empty while an edit was not saved

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** Offline, a program opened a manuscript, waited for an edit, and closed it. `stet.unsent` was `[]`, which promises that the
service has everything (D106). A program that then wiped the laptop lost the edit. Nor did an entry say why the service refused an image, so the editor
offered no way to discard it.

**Cause.** The engine spaces its reports by 250 ms, also one that would end "all is saved". The page did not count edits that were on their way to the engine.

**Fix.** A report that adds a manuscript goes at once, ahead of the edit's acknowledgement. Until then the page lists it itself. Entries have their images' refusal.

**Tests.** "`unsent` is never empty while an edit is not saved" and "`unsent` says why…", in web/test/storage.test.ts.

**Cost.** Up to twice as many reports. While a tab of 1.0 runs the engine, its reports are as late as before.

**Attacked.** Both tests fail without the changes to the page.
