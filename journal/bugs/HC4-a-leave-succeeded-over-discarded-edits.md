# HC4: a leave succeeded though its edits had been discarded

**Found by** a fresh reader who was attacking the fix for RS5.

**How it showed.** Offline, `leave` waited with unsent edits. Another tab or caller discarded the manuscript, and `leave` resolved, which says that they were saved
(D99, D109). Go's `Leave` did the same.

**Cause.** Both waited only for the removal.

**Fix.** They fail, and say why.

**Tests.** "a leave fails if its edits are discarded while it waits", in web/test/storage.test.ts; `TestALeaveFailsIfItsEditsAreDiscardedWhileItWaits`, in client.

**Cost.** None.
