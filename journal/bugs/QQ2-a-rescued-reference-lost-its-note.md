# QQ2: a rescued reference lost its note

**Found by** the tester of the clients.

**How it showed.** Ben, offline, moved or copied a sentence with a footnote. Ann deleted the passage around it. His reference survived, and its note did not.

**Cause.** Ann's editor deleted the note with what she took for its last reference.

**Fix.** The later laptop compares both sides. If one has neither a note nor any reference to it, and the merge has a reference, it keeps the note that the
other side has. A Keep written by the mover was not built: it would miss copies by programs, and would outlive a reference that is deleted after all.

A note that has closed has no name under the newest cut, so a copy is typed where it was, around any words that still show there. A copy at the
book's end was built first. It doubled the words that the later laptop had typed in the note, and a cut changed where the note stood.

The tests' later laptop had stayed connected during the cuts. Each crossing is now also played with one that hears nothing until they are over.

**Cost.** A laptop whose unsent edits cross the deletion of a paragraph break, in a book with inline nodes, copies the text twice and reads it up to four times.

**Test.** `internal/replica/notes_test.go`.
