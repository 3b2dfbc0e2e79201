# EW11: a note strayed into another chapter

**Found by** the tester of writing.

**How it showed.** Enter pushed a note down, and a paste left it behind. It was then moved or deleted with the wrong chapter.

**Cause.** Nothing brought a note back to its reference.

**Fix.** An edit that parts the two moves the note, in the same step to undo. With Suggest on, that move is suggested. It is an edit of its own after
a paste, which would otherwise copy the note.

**Cost.** A pass over the book's notes for each edit that changes more than letters.

**Test.** `web/test/footnote-edits.test.ts`.
