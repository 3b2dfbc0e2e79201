# QF2: Enter tore a footnote

**Found by** a tester of the editor's fixes.

**How it showed.** Ben, offline, added a paragraph to a note. Ann split the paragraph that refers to it, which moves the note. There were then two
notes with one id.

**Cause.** There were two. The binding knew that a block had moved only if it passed the start of another, so a note that went between the halves of a
paragraph got a new container. And a note from a file has no end marker, so Ben's paragraph lay outside what was moved.

**Fix.** A block has moved if it passes another's last letter, too. And the later laptop brings the pieces of a torn note together, as it [mends
tables](../mending-after-a-merge.md).

**Cost.** A laptop whose unsent moves or notes cross a co-editor's reads the book up to four times more.

**Test.** `internal/replica/notes_test.go` and `web/test/footnote-edits.test.ts`.
