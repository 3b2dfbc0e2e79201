# BX3: heavy comments stopped every export and import of a light book

**Found by** somebody attacking the fix for BJ2.

**How it showed.** `NAME/comments`, which a commenter may write, was too heavy for the server's memory. Markdown exports and imports,
and saving a version, got 409, though they read no comments.

**Cause.** [BJ2](BJ2-the-api-loads-a-heavy-book.md)'s fix had one verdict for the book and its comments.

**Fix.** Each has its own.

**Test.** `TestHeavyCommentsStopOnlyWhatNeedsThem` in `internal/api`.

**Cost.** Such a request asks about the book twice.

**Attacked.** By reading: a book and comments that are each light enough, but not together. Only what needs both is refused.
