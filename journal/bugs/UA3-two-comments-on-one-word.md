# UA3: undated comments on one word in two places become one thread

**Found by** a tester of the fixes to imports, on real processes.

**How it showed.** Two anonymised copies of an export each added "Who is this?" on "Jon", in different paragraphs. The second became an anchor of the first one's thread, which Ben had resolved.

**Cause.** Since [TT2](TT2-two-reviewers-comments-became-one.md), an undated comment is known by the words under it, even if the known thread's anchor is still there, elsewhere. It failed before that fix too.

**Fix.** A file's comment is not a known thread if the file still has that thread's words, unchanged, where a comparison of the texts expects them, and the comment is elsewhere.
A paragraph that has moved is not where it is expected, so its comment is still known. A thread that the file was exported with is known wherever it is.
The rule holds for dated comments too, which settles what was left of TT2: two with the same author, words and minute.

**Test.** `TestLikeCommentsInTwoPlacesAreTwoThreads`, in convert.

**Cost.** If a file that is imported again has put its own new comment on other words, there are two threads. A Word import with such comments compares the texts once more.

**Attacked.** On real processes, a file was imported again with new words around its own dated comment. Four cases of five kept one thread.
Where the commented word was written once more just before it, there were two, and the reply was on the wrong word (XD2). This fix caused that.
