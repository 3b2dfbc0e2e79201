# XD2: a Word comment became two threads when its file was edited further

**Found by** a tester of [UA3](UA3-two-comments-on-one-word.md)'s fix, on real processes. That fix caused it.

**How it showed.** A file added a comment on "Jon" in "Then Jon left", and Ben replied. The same file was changed to "Then Jon woke, and at noon Jon left", and imported again. There were two threads, and the reply was on the wrong "Jon".

**Cause.** The comparison paired the old "Jon" with the first of the two, so the comment seemed to be in another place.

**Fix.** A comment is in another place only if some word of the manuscript is under it, or between it and the known one. Otherwise the file may as well have added its words on the other side.

**Test.** `TestLikeCommentsInTwoPlacesAreTwoThreads`, in internal/convert.

**Cost.** The one thread is then on both words. If a second file makes the very same remark, on words that it has added just beside the first one's, that is one thread too.
