# LP15: undoing a row joined its figures

**Found by** the tester of suggestions.

**How it showed.** Ann undid a row that Ben had filled. His 300 and 15 became 30015, in another column.

**Cause.** The undo removed the markers of her cells, and left his words.

**Fix.** An undo leaves the markers of cells and notes in which others have typed.

**Cost.** That undo may change nothing.

**Test.** `web/test/undo-after-others.test.ts`.
