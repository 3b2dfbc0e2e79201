# QQ7: Enter brought back a deleted note

**Found by** the tester of the clients.

**How it showed.** Ben, offline, split a paragraph. Ann deleted its reference, and so its note. The note came back, uncited.

**Cause.** The split moves the note, and a move protects from a deletion.

**Fix.** A patch's move of whole notes protects nothing. Since QQ2, a note lives while a reference does.

**Cost.** Each move in a patch that starts at a marker is read once more.

**Test.** `web/test/imported-notes.test.ts`.
