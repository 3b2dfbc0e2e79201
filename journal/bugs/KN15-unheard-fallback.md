# KN15: a fallback in a closed manuscript was not announced after a restart

**Found by** 1.0's developers, whose notes admitted it. The outside review of 1.0 showed it with a test.

**How it showed.** The copy was kept, but no notice came.

**Cause.** Unheard notices were only in memory.

**Fix.** They are stored with the sessions, in the same commit as the fallback.

**Test.** "a writer is told of a fallback in a manuscript that was closed…" in `web/test/apart.test.ts`.

**Attacked.** With a page that is open but frozen, which lost the notice: [BL7](BL7-a-frozen-page-swallowed-a-notice.md).
