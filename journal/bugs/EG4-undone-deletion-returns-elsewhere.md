# EG4. A deleted chapter comes back in the middle of another sentence, because a co-editor moved the word before it

**Found by** the tester of the engine, on real processes.

**How it showed.** Both are online. Ann deletes a chapter. Ben moves the word, or the paragraph, before it. Ann undoes. The result: "He quickly¶Chapter two.¶Long text. ran home". Or the paragraph comes back at the end of the book.

**Cause,** in release 1.2. `Doc.pieces` in text/author_move.go: a move reaches up to the next VISIBLE character, so it takes all hidden text after the selection. `putInPlace` accepts that, since the left neighbour is the same.

**Fix.** A move takes no hidden block that follows it, and counts the hidden text that it does take; see [rule 3](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestLaws`, "undo commutes".
