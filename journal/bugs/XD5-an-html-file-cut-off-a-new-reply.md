# XD5: an HTML file cut a newer reply off from its text, and a Word import said "kept" falsely

**Closed since.** See [receipts](../receipts.md). The rest of this page is from before that.

**Found by** a tester of [WB3](WB3-a-deleted-comment-took-a-new-reply-along.md)'s fix, on real processes. That fix caused the false line.

**How it showed.** An HTML file took off a comment's span after Ben had replied, and nothing was listed. A Word file that deleted such a comment with its words was told that it had been kept.

**Cause.** Only a Word import read the threads. It listed those that had anchors before its patch.

**Fix,** of the false line. Only anchors that outlast the patch are said to be kept. It costs nothing.

**Attempt,** for HTML. An import that took a comment off read the threads too, and kept the anchor of one that had been answered or reopened since the date of the file's version. The case above was then right, and in about 140 random files the words came out as before.
But the version's date is not the export's. So such an import could not be repeated ([YA1](YA1-an-import-that-kept-a-comment-could-not-be-repeated.md)), and a fresh file could not take off a comment whose reply it had seen ([YA2](YA2-a-fresh-export-could-not-take-a-comment-off.md)).
Taking the oldest version with that text would mend the first and make the second worse. The attempt is undone.

**What is open.** An HTML file takes off a comment that has had a reply since its export, and lists nothing. So does a Delta or ProseMirror file. Unlike a Word file, none says which replies it was exported with. The remarks stay stored.

**Tests.** `TestACommentThatHasLostItsWordsIsNotSaidToBeKept`, in internal/convert, passes. `TestAnHTMLFileDoesNotTakeOffACommentThatHasANewReply`, in internal/api, is expected to fail.
