# QK9: a commenter could not take off the highlight of a thread that he had deleted

**Found by** the tester of the API, in GR8's fix.

**How it showed.** Ann's offline reply arrived just after the deletion. His laptop was told that the thread was somebody else's.

**Cause.** A thread's first remaining line was taken for its start.

**Fix.** Only a line with the quote, or with the thread's own id, starts one. It costs nothing.

**Test.** `TestAReplyThatOutlastsItsThreadDoesNotOwnTheHighlight`.
