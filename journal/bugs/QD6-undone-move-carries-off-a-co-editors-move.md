# QD6. Undoing a move also carries off a sentence that a co-editor has since moved next to it

**Found by** the tester of [the new editing rules](../what-writers-mean.md), which caused it.

**How it showed.** All online. Ann moves " Ss." to the end of paragraph two. Ben moves " Tt." to the end of that paragraph too. Ann undoes. The result: "¶One. Ss. Tt.¶Two.": his sentence is in a paragraph where nobody put it.

**Cause.** text/author_place.go `landing` leaves a slot that ends there only for blocks, so his slot lies in her range, and `Cancel` takes it along.

**Fix.** Moved words go outside a move of words that ends where they land.

**Test.** `TestUndoGoesByIdentity`.
