# WB8: a tab whose download of the engine had broken died when it had to take over

**Found by** a tester of the clients, in a real browser.

**How it showed.** The line dropped while a second tab fetched `stet.wasm`. When the first tab was closed later, the second became read-only with "Failed to fetch",
though it was online, and its unacknowledged keys were lost.

**Cause.** The worker fetched once, and kept the failure.

**Fix.** It fetches again every 2 s while the network or the server is at fault, and lets other tabs lead until it has the engine (`awaitTurn`, in web/src/worker/browser.ts).
A first tab that cannot fetch it still says so at once, as does one whose address for it is wrong.

**Cost.** If no tab has the engine, edits wait in the page, and its state is `writing`.

**Test.** "a tab whose download of the engine broke takes over once it has that", in web/test/tabs.test.ts.

**Attacked.** In a real browser, the tab took over after a 503, and after four kinds of download that broke halfway. The tester found gaps with a download that stalls,
a 429, and a page in place of the engine: see [XE3](XE3-a-download-of-the-engine-that-stalls-or-is-refused.md).
