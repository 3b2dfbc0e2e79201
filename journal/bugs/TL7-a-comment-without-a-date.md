# TL7: a new comment without a date became part of an earlier one

**Found by** a tester of the clients, on real processes.

**How it showed.** An anonymised Word file with "Source?" was imported, and again with a second "Source?" before the first. There was one thread, in both places.

**Cause.** A comment's id follows from its author, words, date and place among the file's comments. The new one had all of the old one's.

**Fix.** A new thread gets another id if its own has gone to one of the file's other threads.

**Test.** `TestANewCommentWithoutADateIsNotTakenForAnEarlierOne`, in convert.

**Cost.** None.

**Attacked.** It held for new comments before and after an equal one in the same file. A second file from the same export, with the same undated remark on other words,
still joined the first one's thread ([TT2](TT2-two-reviewers-comments-became-one.md)). An undated comment was doubled if a file changed its words and added a comment before it. The fix caused neither.
