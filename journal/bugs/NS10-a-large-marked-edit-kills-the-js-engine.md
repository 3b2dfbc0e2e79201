# NS10: one edit with 750,000 marks killed the JavaScript engine

**Found by** the tester of large books.

**How it showed.** It ran out of WebAssembly's 4 GiB, and all of the laptop's books failed.

**Cause.** The collector did not know of that ceiling, the outbox grew step by step, and nothing bounded an edit.

**Fix.** The collector has a limit of 2 GiB, which alone was not enough. The outbox grows once. A patch of over 800,000 ops is refused before it shows. The engine also refuses a large edit whose estimated peak does not fit beside what it holds.

**Cost.** Such an edit must be made in parts. Opening several huge books can still fill the memory.

**Test.** "an edit that the engine has no memory for…" in `web/test/jams.test.ts`.
