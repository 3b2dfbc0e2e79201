# QF6: a paste joined untouched paragraphs

**Found by** a tester of the editor's fixes.

**How it showed.** Ann cut from a note into the next paragraph, and pasted as plain text. Two paragraphs at the old place were joined.

**Cause.** The cut left a marker between its two stretches. The paste took all between them for a co-editor's text, and moved it along.

**Fix.** The clipboard records what the cut has left.

**Cost.** None is known.

**Test.** `internal/view/pages_test.go` and `web/test/footnote-edits.test.ts`.
