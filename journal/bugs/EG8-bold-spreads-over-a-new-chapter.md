# EG8. Making a paragraph's last word bold makes a co-editor's whole new chapter bold

**Found by** the tester of the engine, on real processes.

**How it showed.** Ben, offline, starts a chapter after a paragraph. Ann, on a Go laptop with the default options, makes the last word of that paragraph bold, or adds a bold title there. The result: All of Ben's chapter is bold.

**Cause,** in release 1.2. `text.DefaultTypes` declares bold, italic, underline, strike and code without `InBlock`, so only undeclared marks stop at a block's end.

**Fix.** A mark stops at its block's end, and a removal ends as its mark does; see [rule 2](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestEditsMadeApartMergeAsMeant`.
