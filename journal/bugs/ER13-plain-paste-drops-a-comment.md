# ER13: a plain paste took a comment off its words

**Found by** the tester of reviewing.

**How it showed.** Commented words were cut, and pasted as plain text or into code. The thread was on nothing.

**Cause.** A comment travelled only in the clipboard's HTML, as a format does.

**Fix.** The binding keeps what it last cut, and a paste of those letters gets their comments back. A first try recognised an undone paste by the
letters that the undo deletes. That failed, as an undo may move other text too; it now counts the comment's letters that come and go.

The cut's comments and a hash of its letters are in `localStorage` until it is pasted, so that holds in another tab and after a reload. A plain
paste gives a page nothing else of the clipboard.

**Cost.** A cut reads the deleted text once more. In another browser, a plain paste has no comment.

**Test.** `web/test/pasted-comments.test.ts`.
