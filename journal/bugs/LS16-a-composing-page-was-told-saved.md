# LS16: a composing page was told saved

**Found by** the tester of the laptops.

**How it showed.** While an input method was open, `saved()` resolved on a page that lacked a co-editor's word which its laptop had.

**Cause.** The page had put the update off, and kept its last status.

**Fix.** A page that has put off an update is `syncing` until it has taken that.

**Cost.** `saved()` waits for the end of such a composition.

**Test.** `web/test/saved.test.ts`.
