# BL7: a frozen page swallowed the notice of a fallback

**Found by** somebody attacking the fix for KN15.

**How it showed.** A page was frozen while the engine fell back, and was then killed. The writer was never told, and `leave` would have
deleted the copy.

**Cause.** [KN15](KN15-unheard-fallback.md)'s fix stored a notice only if no page had the manuscript open.

**Fix.** A fallback's notice is stored until a page says that it has heard.

**Test.** "a fallback is announced again if its page ended without hearing of it" in `web/test/storage.test.ts`.

**Cost.** A tab of 1.0 never says so. Under a newer tab's engine, it gets the notice at each opening until a newer tab has had it.

**Attacked.** The editor itself never showed what the notice says: [HB1](HB1-the-editor-hid-a-fallbacks-notice.md).
And a page with no listener used it up: [HB6](HB6-a-notice-that-nobody-listened-to.md).
