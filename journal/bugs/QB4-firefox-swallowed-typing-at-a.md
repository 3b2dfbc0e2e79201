# QB4: Firefox swallowed typing at a co-editor's cursor

**Found by** the tester of the clients.

**How it showed.** After Home, nothing could be typed if a co-editor's cursor was at the line's start.

**Cause.** Firefox put the selection inside the drawn cursor, and ProseMirror was told to ignore selections there.

**Fix.** It no longer ignores them.

**Cost.** None is known.

**Test.** `web/test/browser-quirks.test.ts`.
