# HV3: a Word import that was repeated after a restore had each comment twice

**Found by** a fresh reader who was attacking the fix for HU1.

**How it showed.** The file was imported again, and a laptop then brought the first import's comments back. Each remark was listed twice, and
the second could reopen a thread that had been resolved.

**Cause.** Both imports write the same lines to NAME/comments, which is recovered exactly.

**Fix.** The service and the editor read an unsigned remark once, if its thread, id, author and words are the same.

**Tests.** `TestAWordImportThatIsRepeatedAfterARestoreHasEachCommentOnce`, in client, and "a remark that two imports have written is read once",
in web/test/storage.test.ts.

**Cost.** None. Both lines stay stored, and an editor of 1.0 shows both.

**Attacked.** By reading: a commenter who copies a remark's line ahead of it hides nothing, since the words and the author must be the same.
