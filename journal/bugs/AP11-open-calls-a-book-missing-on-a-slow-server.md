# AP11: `open` called a book missing while a slow server was answering

**Found by** the tester of the API.

**How it showed.** With a round trip of 1.4 s, a new laptop got "" and `missing` after 1.8 s.

**Cause.** A dial that was given up for another counted as one that had failed.

**Fix.** A book is missing after a refusal or a failed dial, or once nothing has answered for 20 s. Without that last bound, nobody could begin a book on a network that drops everything.

**Cost.** On such a network, a book that the laptop lacks opens after 20 s, and not 2.

**Test.** `web/test/ready.test.ts`, "a book is not missing while…" and "a book is missing once…".
