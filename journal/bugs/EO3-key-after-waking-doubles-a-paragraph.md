# EO3: a key just after a freeze doubled its paragraph

**Found by** the tester of the clients.

**How it showed.** A lone tab showed a co-editor's sentence, was frozen, and took a key as it woke. The paragraph was there twice, or a deletion was not made.

**Cause.** The engine took its own tab to end with it, so it stored no session for that, and showed it edits that the disk lacked.

**Fix.** In a browser [every page outlives its engine](../fencing-tabs.md).

**Cost.** A co-editor's edit waits for the disk before it shows, in every tab. While the disk fails, none shows.

**Test.** `web/test/frozen-tabs.test.ts`, "a lone tab that was frozen…" and "tabs that are frozen in turn…".
