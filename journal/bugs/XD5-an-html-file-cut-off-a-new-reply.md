# XD5: an HTML file cut a newer reply off from its text, and a Word import said "kept" falsely

**Found by** a tester of [WB3](WB3-a-deleted-comment-took-a-new-reply-along.md)'s fix, on real processes. That fix caused the false line.

**How it showed.** An HTML file took off a comment's span after Ben had replied, and nothing was listed. A Word file that deleted such a comment with its words was told that it had been kept.

**Cause.** Only a Word import read the threads. It listed those that had anchors before its patch.

**Fix.** An HTML import that takes a comment off reads the threads too, and keeps the anchor of one that has been answered or reopened since the file's version. Only anchors that outlast the patch are said to be kept.

**Test.** `TestAnHTMLFileDoesNotTakeOffACommentThatHasANewReply`, in internal/api, and `TestACommentThatHasLostItsWordsIsNotSaidToBeKept`, in convert.

**Cost.** The dates of the replies and of the version decide, so a reply from before the export can count as new.
Nothing is kept if the version is not, or if the comments cannot be read. A Delta or ProseMirror file still takes off what it says.

**Attacked.** On real processes. In about 140 random HTML files with comments and replies, the words came out as before the fix. But the version's date is not the export's, and that causes two faults.
An import stores a newer version of the same text. So repeating one that kept a comment is refused with 412, and the file edited further, or imported twice by the command, takes the anchor off unlisted, as it does if somebody else's import came first (YA1).
And an export can reuse an older version, so that even a fresh file cannot take off a comment whose reply it has seen (YA2).
