# UE3: a reference that is pasted from another book cites this book's note

**Found by** a tester of TX1's fix, in Chromium with a real server.

**How it showed.** Two books came from Markdown with the same labels. A sentence with a reference, but not its note, is copied from one to the other. The editor and exports give it the unrelated note of that label, with no warning. It is older than [TX1's fix](TX1-TX2-pasted-pieces-of-footnotes.md).

**Cause.** `renameCopies` (web/editor/footnotes.ts) renames only references that come with a note, and the clipboard does not say which book it is from.

**Fix.** Copying writes a hash of the book's name on each note and reference (web/editor/footnote-pastes.ts). In another book they get an id that is made from that hash and the old id,
so they never meet that book's own, and a note that is pasted later still finds its reference. A notice says when a reference has come without its note.

**Cost.** A copy of a book is another book. A reference that is cut, pasted in another book, and brought back from there has lost its note, with that notice.
HTML that does not come from this editor names no book, and is taken as this book's, as before. So is that of a book with the same name on another service.

**Tests.** "a reference from another book does not cite this book's note of the same label" and "a reference that is copied within its book cites the same note", in web/test/editing.test.ts.

**Attacked.** By a tester who did not write it, in Chromium, with two pastes between books that had the same text. A passage with its notes kept them. A sentence pasted over its twin lost its note, as the cost says.
