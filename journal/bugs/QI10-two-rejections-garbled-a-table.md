# QI10: two rejections garbled a table

**Found by** a tester of the clients.

**How it showed.** Ben, offline, suggested moving a cell's words, and Ann moving its row. Reject all left the words in a row of their own.

**Cause.** His struck copy had gone along with her row, and her move was taken back first.

**Fix.** Of two moves of the same words, the one whose copy lies in a suggested block goes back first.

**Cost.** None is known.

**Test.** `web/test/suggested-tables.test.ts`.
