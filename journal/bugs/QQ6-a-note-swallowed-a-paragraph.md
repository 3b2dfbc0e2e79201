# QQ6: a note swallowed a paragraph

**Found by** the tester of the clients.

**How it showed.** A join met an import or a deletion, and a paragraph of the body became the end of a footnote.

**Cause.** A note from a file has no end marker. It ends at the next block's, and the two writers between them had removed that.

**Fix.** The later laptop writes an end marker where that marker was, after all that either side has in the note. End markers in imports would not have helped
the books that are stored already.

A laptop that finds its own edits in a snapshot has no side without them. It looks wherever it has removed a marker itself, and ends a note that has
come between the two blocks, or lost its next marker there.

**Cost.** That of QQ2, whose copies it shares.

**Test.** `internal/replica/notes_test.go`.
