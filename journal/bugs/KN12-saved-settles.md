# KN12: `saved()` never settled if the manuscript was closed first

**Found by** 1.0's developers, whose notes admitted it. The outside review of 1.0 showed it with a test.

**How it showed.** The promise hung, though the edit was saved.

**Cause.** `close` cleared the listeners.

**Fix.** `close` rejects the waiting calls, and later ones. Two others of the kind were mended: `open` hung if the client was
closed meanwhile, and `leave` if the service refused it.

**Test.** "saved() settles…" in `web/test/apart.test.ts`; "promises settle…" in `web/test/storage.test.ts`.
