# QQ1, QQ9: a break in an imported note was not undone

**Found by** the tester of the clients.

**How it showed.** Enter in such a note could not be undone. A further undo could carry the break, with the note's path, into the body.

**Cause.** An undo spares the markers of a note that it made if others have written there. It took the writer of the end marker for the maker, and an editor
adds that to an imported note at its first split.

**Fix.** A step has made a container only if it wrote the first marker too.

**Cost.** An undo looks back one block for each of its markers in a container.

**Test.** `web/test/imported-notes.test.ts`.
