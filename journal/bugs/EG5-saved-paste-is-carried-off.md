# EG5. A saved paste jumps elsewhere when a co-editor's move of ANOTHER paragraph arrives

**Found by** the tester of the engine, on real processes.

**How it showed.** Ann cuts the second paragraph. Ben sees that, goes offline, and moves the first paragraph to the end. Ann pastes after "Three.", and that is saved. Ben returns. The result: Her paragraph leaves the place where she pasted it, and ends the book.

**Cause,** in release 1.2. As EG4: `Doc.pieces` puts the hidden paragraph in Ben's move, whose size counts only what showed. So his move is the smaller, and beats her paste.

**Fix.** A move takes no hidden block that follows it, and counts the hidden text that it does take; see [rule 3](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestLaws`, "a paste is a move".
