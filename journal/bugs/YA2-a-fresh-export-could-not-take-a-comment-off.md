# YA2: a fresh HTML export could not take off a comment whose reply it had seen

**Found by** a tester of the fixes, on real processes. An attempt at [XD5](XD5-an-html-file-cut-off-a-new-reply.md) caused it.

**How it showed.** Ann exported the book, Ben replied to a comment, and she exported it again and took the comment off. It stayed, and the import said that it had had a reply since the export.

**Cause.** The export was dated by its version. An export of an unchanged text reuses the earlier version, with its date.

**Fix.** That attempt is undone. The tester's cases come out as they did before it.

**Test.** `TestAFreshHTMLExportTakesOffAComment`, in internal/api.

**Cost.** XD5 is open again for HTML.

**Attacked.** On real processes, the cases of YA1 and YA2 for HTML, and 40 new random HTML files with comments and replies, came out just as before that attempt.
