# QB5: a drag lost what was typed meanwhile

**Found by** the tester of the clients.

**How it showed.** A co-editor's correction in the dragged words was undone by the drop.

**Cause.** ProseMirror deletes the present selection, and inserts what it held when the drag began.

**Fix.** The dragged slice is taken anew at the drop. WebKit also changes its selection once a drag has begun, so that the drop deleted one
letter. The selection now stays as it is until the drag ends.

**Cost.** None is known.

**Test.** `web/test/suggested-moves.test.ts` and `web/test/browser-quirks.test.ts`.
