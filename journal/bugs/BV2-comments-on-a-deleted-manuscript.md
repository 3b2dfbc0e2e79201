# BV2: a deleted manuscript got comments, and the next one inherited them

**Found by** somebody attacking the fix for AU1.

**How it showed.** A manuscript without comments was deleted. A laptop that had been offline then saved the first comment, with
its quotation. That stayed, and the next manuscript of that name had it.

**Cause.** A deletion erased NAME/comments only if that existed, and a laptop may make any name that has never existed.

**Fix.** The deletion makes the comments, and erases them.

**Test.** `TestTheFirstCommentOnADeletedManuscriptIsNotKept`, in internal/api.

**Cost.** A few more calls for each deletion, and a small file. Names that were deleted before this fix are not covered (RS10).
