# TT2: a second reviewer's comment without a date joined the first one's resolved thread

**Found by** a tester of the fixes to footnotes and Word comments, on real processes.

**How it showed.** Two anonymised copies of one export each added "Source?", on different sentences. The second made no thread: its sentence became an anchor of the first, which was resolved.
The tester also found the reverse: such a comment was doubled if its file changed the words under it and added a comment before it.

**Cause.** With no date, and other words under it, a comment was known only by its id, which follows from its number among the file's comments.

**Fix.** It is the same as a thread with the same first remark if their anchors overlap once the two texts are compared, or if it is on the words that the thread quotes.
Otherwise it is new, and gets an id that no thread has.

**Test.** `TestACommentWithoutADateIsKnownByItsPlace`, in convert.

**Cost.** Such a comment that a file moves to other words counts as a new one.

**Attacked.** The earlier cases now pass. Two such comments on the same word in different paragraphs still became one thread, as did two with the same author, words and minute.
[UA3](UA3-two-comments-on-one-word.md) fixed both.
