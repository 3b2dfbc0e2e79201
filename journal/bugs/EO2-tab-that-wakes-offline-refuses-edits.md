# EO2: a tab that woke offline was read-only

**Found by** the tester of the clients.

**How it showed.** A page with no service worker was frozen, and woke with no network. It refused all edits until it was reloaded.

**Cause.** A freeze ended the worker, and waking had to fetch it again.

**Fix.** [A worker lives as long as its page](../fencing-tabs.md), and can start any number of engines.

**Test.** `web/test/frozen-tabs.test.ts`, "a lone tab that was frozen…".
