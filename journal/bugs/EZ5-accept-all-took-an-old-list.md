# EZ5: Accept all took an old list

**Found by** CI, in one failure of `web/test/suggested-tables.test.ts`.

**How it showed.** Ann suggested a column's move, and Ben a row's. After her Accept all, the table was not as expected. It did not fail in 400 runs on a busy
machine, nor in 300 under Node with cuts and changes of the minute. With her network held for a moment after the reload, and the list's delay lengthened, it failed each time.

**Cause.** The list of suggestions is up to 200 ms old, and Accept all rightly accepts only what is listed. The tests reloaded the page to get a fresh list. But a laptop
stores co-editors' edits lazily, so the page came back without Ben's, and caught up just after it had made its list. A fast machine clicked within the 200 ms.

**Fix.** The panel reads the suggestions afresh when it opens, and the tests no longer reload. A test of footnotes had the same race. One of the outline did not wait for the suggestion to arrive.

**Cost.** One more reading of the suggestions when the panel opens or closes.

**Test.** The last of that file.
