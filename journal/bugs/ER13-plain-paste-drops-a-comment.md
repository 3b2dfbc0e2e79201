# ER13: a plain paste took a comment off its words

**Found by** the tester of reviewing.

**How it showed.** Commented words were cut, and pasted as plain text or into code. The thread was on nothing.

**Cause.** A comment travelled only in the clipboard's HTML, as a format does.

**Fix.** The binding keeps what it last cut, and a paste of those letters gets their comments back. A first try recognised an undone paste by the
letters that the undo deletes. That failed, as an undo may move other text too; it now counts the comment's letters that come and go.

**Cost.** A cut reads the deleted text once more. A plain paste in another tab, or after a reload, still has no comment: nothing there knows of the
cut.

**Test.** `web/test/pasted-comments.test.ts`.
