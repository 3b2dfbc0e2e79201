# YA1: an import that had kept a comment could not be repeated

**Closed since.** See [receipts](../receipts.md). The rest of this page is from before that.

**Found by** a tester of the fixes, on real processes. An attempt at [XD5](XD5-an-html-file-cut-off-a-new-reply.md) caused it for HTML, and [WB3](WB3-a-deleted-comment-took-a-new-reply-along.md)'s fix for Word.

**How it showed.** An HTML file took a comment off and changed a word, after Ben had replied. The import kept the anchor. The very same request then got 412, though nobody had edited.
The file edited further, or imported twice by the command, took the anchor off unlisted.

**Cause.** The export was dated by the newest version with the file's text. Each import stores one of the text that it found, so the reply then seemed older than the export.

**Fix.** That attempt is undone, and XD5 is open again for HTML. The tester's cases come out as they did before it.

**What is open.** A Word file that does not say which comments it was exported with, as one of 1.0, is dated in the same way. Its repeat gets the same 412, and changes nothing.
Undoing that part of WB3's fix would cut the reply off from its text at the first import, which is worse. No other fix was built.

**Tests,** in internal/api. `TestAnHTMLImportThatTakesOffAnAnsweredCommentCanBeRepeated` passes. `TestAWordFileWithoutABaseWhoseCommentWasKeptCanBeRepeated` is expected to fail.
