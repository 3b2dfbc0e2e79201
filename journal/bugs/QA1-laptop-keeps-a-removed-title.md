# QA1: a laptop went on showing a title that had been removed

**Found by** the tester of the core.

**How it showed.** Its own title was saved unheard, and then removed by a co-editor.

**Cause.** What it showed was cached by the log's details, which were nil before and after.

**Fix.** The cache also goes when such an edit leaves the outbox.

**Cost.** None.

**Test.** `TestATitleThatWasSavedUnheardAndThenRemovedDoesNotShow`.
