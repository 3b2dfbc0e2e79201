# TL11: a Word file that was edited further revived a deleted thread

**Closed since.** See [receipts](../receipts.md). The rest of this page is from before that.

**Found by** a tester of the clients, on real processes.

**How it showed.** A Word file added one comment and resolved another, and was imported in the editor. A co-editor deleted the first thread and
reopened the second. The file was changed elsewhere and imported again: the first was back, and the second resolved.

**Cause.** The editor cannot write a new base into the file. [IM2](IM2-a-file-edited-further.md) remembered the text of earlier files with the same stamp,
but not their comments, so all the file's changes to those were made again.

**Fix.** An import notes hashes of what it has changed in the comments, under its stamp and with their place in the comments' log. A later file's base
counts those as had, and the answer lists any that the manuscript has lost since. A deleted thread gets its old id back, even if other comments
now come before it in the file, so its anchor is not made again either.

**Test.** `TestAWordFileThatIsEditedFurtherUndoesNoNewerWorkOnComments`, in internal/api.

**Cost.** 16 bytes for each reply or resolving, and 48 for each new thread, for good. A thread without a date takes 16 more.

**Without a date,** a deleted comment at first came back if the file had changed its words too. It is now also known by the 40 bytes of text before it, or by those after it:
`TestADeletedCommentWithoutADateStaysDeletedIfTheFileChangesItsWords`. If a file changes its words and both sides at once, it counts as a new comment, and nothing is lost. Word keeps no id,
so that is the very file that a reader makes by rewriting the sentence and making the remark again, which must not be dropped. `TestADeletedCommentWithoutADateStaysDeletedInARewrittenSentence` is marked for it.

**Attacked.** It held for dated and undated comments with equal ones added before and after, for a thread that the file reopens, and after a kill of every process or a restore.
A comment that a restore had lost was stored again, and `If-Match: *` still brings a deleted one back.
