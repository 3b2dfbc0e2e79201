# QB1: in WebKit, Back multiplied a paragraph, and a page that was left stopped other tabs (QB2)

**Found by** the tester of the clients.

**How it showed.** After Back, each few keys saved the paragraph again. While a page was kept, another tab stored nothing.

**Cause.** WebKit releases a kept page's lock, but its frozen worker keeps the engine's.

**Fix.** A page ends its worker when it is kept, and joins as a new tab when it is shown.

**Since then** [the page holds all the locks](../fencing-tabs.md), and its worker stays. That was not tried in WebKit.

**Test.** `web/test/frozen-tabs.test.ts` presses Back in Chromium. The tester's cases run WebKit.
