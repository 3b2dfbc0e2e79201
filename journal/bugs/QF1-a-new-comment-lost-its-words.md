# QF1: a comment with its own id could be saved on no words

**Found by** the tester of the clients' fixes. Release 1.2 does not have it.

**How it showed.** The book was closed, or the words deleted, before `threads.start` resolved. The thread had no words, and they kept a stray mark.

**Cause.** The fix of CN16 marked every such comment under a provisional id, and swapped that in a later edit.

**Fix.** Only an id that is on words already needs that, since only then must a refusal tell old words from new. Any other is set at once.

**Cost.** Starting a thread with its own id reads the book's marks once. For an id that is on words already, the race remains.

**Test.** "a thread with its own id is on its words at once", in `web/test/threads.test.ts`.
