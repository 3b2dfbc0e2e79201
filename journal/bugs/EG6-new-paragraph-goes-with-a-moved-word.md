# EG6. A new or moved paragraph lands in mid-sentence, because a co-editor moved the last words of the paragraph before

**Found by** the tester of the engine, on real processes.

**How it showed.** Ben, offline, starts a paragraph after "Aa. Bb.". Ann moves " Bb." into the middle of another paragraph. Or one moves a paragraph there, and the other the last word. The result: "¶Cc. Bb.¶A new paragraph. Dd.", and "He quickly¶Three. ran home": the paragraph splits a stranger, and takes its tail.

**Cause,** in release 1.2. `Doc.pieces`: a move's range ends before the next character, so it holds the gap at the block's end, and every block that is put there. No mend applies, so this is not BE4.

**Fix.** The later laptop releases the new block from the move (`LeaveBlocks`); see [rule 8](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestEditsMadeApartMergeAsMeant`.
