# LF1: a busy server called an honest book too large to convert

**Found by** a test of the project's own that failed.

**How it showed.** `TestABookFullOfLinksAndCommentsIsEditedAsAFileOnASmallServer` failed on a machine with a load of 145 on 32 cores. The HTML import got 409,
"it takes over 1m0s; split it". A quiet machine imports the same file.

**Cause.** A step that passes its time is called too large only if it has had three quarters of that time on a processor. But that counted all four of the child's
threads, and the collector's work beside the function. Their sum can pass the limit in a step that a quiet machine ends well within it. The log does not
have the threads' times, so this is from the code.

**Fix.** On Linux only the function's own thread counts. A step that is starved goes on for up to four times its limit, and then gets 503, as before. Other systems still count the whole process.

**Test.** `TestACallThatHasNotHadItsTimeIsNotCalledTooLarge`, in internal/confine.

**Cost.** On a busy machine, a bomb that keeps the collector working holds its place for longer, within the same bound.

**Attacked.** By reading: work that a conversion hands to other threads, coroutines on the locked thread, a child that is used again, and a clock that cannot be read. Nothing broke.
