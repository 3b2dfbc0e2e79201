# QQ2: a rescued reference lost its note

**Found by** the tester of the clients.

**How it showed.** Ben, offline, moved or copied a sentence with a footnote. Ann deleted the passage around it. His reference survived, and its note did not.

**Cause.** Ann's editor deleted the note with what she took for its last reference.

**Fix.** The later laptop compares both sides. If one has neither a note nor any reference to it, and the merge has a reference, it keeps the note that the
other side has. A Keep written by the mover was not built: it would miss copies by programs, and would outlive a reference that is deleted after all.

**Cost.** A laptop whose unsent edits cross the deletion of a paragraph break, in a book with inline nodes, copies the text twice and reads it up to four times.

**Test.** `internal/replica/notes_test.go`.
