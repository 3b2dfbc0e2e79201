# HP1, HP2, ER14: a thread in a Word file was known by its wording

**Found by** the tester of a publisher's backend, and the tester of reviewing in the editor.

**How it showed.** Like comments changed places and replies. A first remark that was corrected, or had a control character or a tab, doubled its thread.

**Cause.** The file had no id for a thread.

**Fix.** Each remark's `w14:paraId` is a hash of its thread's id and its number, and is matched first. LibreOffice 7.4 drops those. Telling like threads apart by their words and places then failed: 16 of 100 random files were wrong, unlisted. So a thread that has a like also has its tag in a bookmark, and 100 of 100 are exact. If both are stripped, any thread that could be another is listed. Tabs and control characters are written as spaces. Word itself could not be run.

**Cost.** None.

**Tests.** `internal/convert/like_comments_test.go`, `TestLikeThreadsAreKnownByTheirTags`, `TestAThreadIsKnownThoughItsFirstRemarkReadsOtherwise` and `TestOfLikeCommentsOnLikeWordsTheOneThatAFileKeepsIsKnownByItsPlace`.
