# EO1: after a site's data was cleared, two engines wrote to one database

**Found by** the tester of the clients.

**How it showed.** One tab was open, the site's data was cleared, and a second tab was opened. Of 24 words up to 23 were doubled and 8 lost, and the laptop's copy could be damaged.

**Cause.** Only a Web Lock kept engines apart, and after a clearing Chromium gives new pages a new set of locks.

**Fix.** [The database fences a stale engine](../fencing-tabs.md). A tab also leaves the lead to an engine that answers from out of its sight, and an engine serves such a tab until it says that it is leaving.

**Cost.** One more small write in each commit. When such an engine's tab goes, the other takes up to 3 s to notice.

**Test.** `web/test/frozen-tabs.test.ts`, "tabs from before and after a clearing…" and the seeded test; `web/test/tabs.test.ts`, "an engine that has heard nothing of its successor…".

**A hang in the first fix** showed when this case was run again: in 3 of 5 runs on a busy machine, and 8 of 8 of a shorter copy, the new tab never opened. If the data is cleared while a transaction is being committed,
Chromium closes the connection, and never ends that transaction. The engine's queue for the disk waited for it for ever. Now each wait ends when its connection is closed, and all 8 open.
The test is "a clearing in the middle of a commit stops no saving".
