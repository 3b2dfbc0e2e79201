# RS2: an import between a deletion's two steps left its comments to the next manuscript

**Found by** somebody whose role is not recorded. It is what the fix for BV4 left.

**How it showed.** A deletion had erased NAME/comments, and not yet NAME. A Word import made the comments again and filled them. The next
manuscript of that name had them, with their quotations.

**Cause.** The import could not tell those comments from ones that had been deleted by themselves, which it may make again.

**Fix.** The deletion first notes the manuscript's life among the versions of its comments, where notes outlast an erasure. An import that finds the
comments erased and that note is refused with 409, before it changes anything.

Erasing leftovers after the second step, or when the name is used again, was the other way. If late, either could erase the next manuscript's comments.

**Test.** `TestAnImportInTheMiddleOfADeletionLeavesNoComments` and `TestAnImportMakesCommentsAgainThatWereDeletedByThemselves`, in internal/api.

**Cost.** One more small write for each deletion. If it fails, the deletion goes on unguarded. After one that was broken off, Word imports
are refused until it is repeated or the comments are made again; the error says so.
