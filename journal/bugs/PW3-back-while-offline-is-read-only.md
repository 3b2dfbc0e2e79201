# PW3: Back, while the network was down, left a page read-only

**Found by** the tester who rebuilt other systems' public bug reports.

**How it showed.** As EO2, after the Back button.

**Cause.** Leaving the page ended its worker.

**Fix.** As EO2.

**Test.** `web/test/frozen-tabs.test.ts`, "a lone tab that was left…".
