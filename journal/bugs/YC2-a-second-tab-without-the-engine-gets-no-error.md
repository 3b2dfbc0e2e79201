# YC2: of two tabs that start together without the engine, the second gets no error

**Found by** a tester of the fixes of WB8 and XE3, in a real browser. Those fixes caused it.

**How it shows.** Two tabs call `open()` at once, and `stet.wasm` gets a 429, a reset or a refusal by CORS. One reports an error. The other tries again every 2 s, and its `open()` waits until that works.
Nothing is lost, as nothing has opened.

**Cause.** Only a tab that finds the engine's lock free reports a failed download (`awaitTurn`, in web/src/worker/browser.ts). Any other is taken to have edits to keep.

**Attempt.** The worker listened for messages from an engine. If it had heard none by its turn, it led with its first download, and so reported that one's failure.
That mended all three cases, and the other tests of tabs passed. But it brought back part of XE3: two tabs started with stalled downloads, the first was closed,
and the second then held the lock. A third, which had the engine, had not opened after 12 s. Without the attempt it opens. So it was not kept.

Undoing the two fixes is worse, since a tab then dies at a takeover with edits that are not stored.

**Test.** "two tabs that start together without the engine both say so", in `web/test/tabs.test.ts`, is marked.

**Closed in 1.2.** By the rule on the page of XE3.
