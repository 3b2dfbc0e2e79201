# UE3: a reference that is pasted from another book cites this book's note (open)

**Found by** a tester of TX1's fix, in Chromium with a real server.

**How it shows.** Two books came from Markdown with the same labels. A sentence with a reference, but not its note, is copied from one to the other. The editor and exports give it the unrelated note of that label, with no warning. It is older than [TX1's fix](TX1-TX2-pasted-pieces-of-footnotes.md).

**Cause.** `renameCopies` (web/editor/footnotes.ts) renames only references that come with a note, and the clipboard does not say which book it is from.

**Tried.** No fix was tried. Renaming every lone reference would part one that is moved within a book from its note. The clipboard would have to name the book, and there was no time left to have that attacked.

**Test.** "a reference from another book does not cite this book's note of the same label", in web/test/editing.test.ts, is expected to fail.
