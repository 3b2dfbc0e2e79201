# LS3. After a fallback, Undo leaves the last edit and deletes an older saved sentence. After a first sync it gives "250.100"

**Found by** the tester of laptops' storage, on real processes.

**How it showed.** The service takes one cut while Ann is offline, and a co-editor still pins the cut before it. The result: ` Oops.` stays, or the deleted sentence stays deleted, and ` Saved on Monday.` goes instead. A replaced `100` is undone to `The fee is 250.100`, with no notice.

**Cause,** in release 1.2. internal/replica/fallback.go, `swapOutbox`, makes the edits again under a new writer, but `view.Writer` keeps its stacks. Their IDs name nothing, and `Writer.take` passes over such steps to an older one.

**Fix.** The text counts each time that its IDs come from comparing, or that a fallback has made edits again (`Doubts`). A writer then gives up its steps and its clipboard, but for the newest deletions, whose undo takes nobody's words. So after a fallback less can be undone. A fallback hides under a new replica, so such an undo names that one.

**Test.** `TestAfterAFallbackUndoTakesBackTheLastDeletionAndNoOlderStep`, `TestUndoTakesBackADeletionThatAFallbackHasHiddenAgain`.
