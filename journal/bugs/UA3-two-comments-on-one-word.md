# UA3: undated comments on one word in two places become one thread

**Found by** a tester of the fixes to imports, on real processes.

**How it showed.** Two anonymised copies of an export each added "Who is this?" on "Jon", in different paragraphs. The second became an anchor of the first one's thread, which Ben had resolved.

**Cause.** Since [TT2](TT2-two-reviewers-comments-became-one.md), an undated comment is known by the words under it, even if the known thread's anchor is still there, elsewhere. It failed before that fix too.

**Still open.** No fix was tried, for lack of time. One would have to compare the anchors' places, and still know a comment whose paragraph has moved.

**Test.** `TestUndatedCommentsOnOneWordInTwoPlacesAreTwoThreads`, in convert, is expected to fail.
