# BV4: an import gave its comments to the next manuscript

**Found by** somebody attacking the fix for AU14.

**How it showed.** A manuscript was deleted while a Word file was being imported. The import failed, but the file's comments were
saved, and the next manuscript of that name had them.

**Cause.** The import made NAME/comments and wrote to it, whatever had happened since it read the text.

**Fix.** Before it makes the comments, and again once it has joined them, it checks that neither manuscript has been erased since.

**Test.** `TestAnImportGivesNoCommentsToTheNextManuscript`, in internal/api.

**Cost.** Five more calls for an import with comments.

**What remained.** An import that began between a deletion's two steps; see RS2.
