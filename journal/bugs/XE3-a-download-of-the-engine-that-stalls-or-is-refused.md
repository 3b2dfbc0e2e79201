# XE3: a download of the engine that stalls, or gets a 429 or a page

**Found by** a tester of the fixes to the clients, in a real browser. These are gaps in the fix of WB8.

**How it showed.** A second tab's download of `stet.wasm` went silent. When the first tab closed, a third that had the engine stayed `writing`, and its keys
reached no disk. And a tab that had once got a 429, or a page in place of the engine, died when it had to take over, with its unacknowledged keys.

**Cause.** A tab waited for its download while it held the lock. And every answer under 500 that was no engine was taken for a wrong address.

**Fix.** A tab that is still fetching at its turn gives the lock back, and asks again once it has the engine (`awaitTurn`, in web/src/worker/browser.ts).
A 408 or a 429 is tried again, as a 503 is.

**Cost.** A tab that opens while no other leads still takes the lock at once, so that it can say if it cannot start. If its own download stalls, the others wait for it.

**What is left.** A page in place of the engine still ends the tab at its turn, with "the engine is not at". Many sites answer a wrong address in just that way.
Trying again after every failure was built, and mended this case. But of two clients that started together with a wrong `wasmUrl`, the second
then got no error and never opened, so it was not kept.

**Tests.** The last four in web/test/tabs.test.ts. Those of a later tab's stall and a 429 fail without the fix. Those of a page and of the first tab's stall are marked.

**Attacked.** In a real browser, a tester who had not written the fix saw a tab take over after a stall, a 408, a 429 and a 503. With slow downloads and 14 tabs closed in turn, each of 70 words was stored once.
But if two tabs start together and the engine gets a 429, a reset or a refusal by CORS, only one reports an error, and the other's `open()` goes on waiting (YC2). Before the fix of WB8 both reported it. Nothing is lost.

**Closed in 1.2.** A tab now asks for the lock only once it has the engine, and tries again after any failure. Its page reports a failure only if no engine has ever served it and none leads. A download that is silent for 30 s counts as failed. That one rule closed this and YC2.
