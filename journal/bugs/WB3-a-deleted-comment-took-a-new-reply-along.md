# WB3: a Word file that deleted a comment cut a newer reply off from its text

**Found by** a tester of the clients, on real processes.

**How it showed.** Ben replied to a comment after an export. The author deleted that comment in Word. The import took its anchor off, and listed nothing, so the reply left the margin and later exports.

**Cause.** A reply changes only the comments, so the merge of the text saw no conflict.

**Fix.** A thread that has had a reply or been reopened since the export keeps its anchor, and the import says so.

**Test.** `TestAWordFileDoesNotDeleteACommentThatHasANewReply`, in internal/api, and `TestAFileWithoutABaseDoesNotDeleteACommentThatHasANewReply`, in convert.

**Cost.** A reply that an earlier file from the same export has brought counts as new too. For a file that does not say which comments it was exported with, as one of 1.0, the dates of the replies decide.

**Attacked.** On real processes the anchor stayed, also if the file corrected its words, deleted every comment, or was imported twice. An HTML file still takes it off, and lists nothing.
A Word file that deletes the words too is told both that the comment was kept and that it has lost its text (XD5).
