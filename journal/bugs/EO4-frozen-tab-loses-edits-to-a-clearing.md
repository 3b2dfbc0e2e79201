# EO4: a tab that was frozen during a clearing dropped its unsent edits

**Found by** the tester of the clients.

**How it showed.** Offline words were acknowledged, the tab was frozen, and the site's data was cleared. The tab woke, lost the words and said "saved", or hung.

**Cause.** A freeze ended the engine that would have stored them again. The next one only corrected the page.

**Fix.** [A freeze ends no engine](../fencing-tabs.md), so it stores them again. If another tab has begun a new laptop meanwhile, they cannot be merged: a page names the laptop that had its unsent edits, and one with another id keeps the page's text as a copy, with the notice `fallback`.

**Test.** `web/test/frozen-tabs.test.ts`, "a frozen tab stores its unsent edits again…" and "…keeps a copy…".
