# PW2: a key just after Back doubled its paragraph

**Found by** the tester who rebuilt other systems' public bug reports.

**How it showed.** As EO3, but the writer had followed a link, and pressed Back.

**Cause.** The page had no stored session, and came back under a new id.

**Fix.** As EO3, and the tab keeps its id. If another tab's engine has ended its session, the page asks for a new one with the text that it has on being shown, so later keys are ordinary edits. A page with keys pending keeps its lock, and Chromium loads it anew if another tab leads. The seeded test found that last case.

**Test.** `web/test/frozen-tabs.test.ts`, "a lone tab that was left…" and "a key that comes after Back…".
