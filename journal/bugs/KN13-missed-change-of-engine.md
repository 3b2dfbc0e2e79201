# KN13: a tab that missed a change of engine never stored another edit

**Found by** 1.0's developers, whose notes admitted it. The outside review of 1.0 showed it with a test.

**How it showed.** It stayed at `writing` after being stopped in the debugger.

**Cause.** The engine dropped a message for its predecessor without an answer.

**Fix.** It answers with its own id. A tab also asks every two seconds which engine runs and how many messages it has sent.
That covers an engine of 1.0, and a last acknowledgement that was dropped.

**Test.** `web/test/stopped-tab.test.ts`; "a change of engine that was missed…" in `web/test/mixed-tabs.test.ts`.
