# QK3: `editTree` typed an unchanged paragraph again

**Found by** the tester of the API's fixes.

**How it showed.** A program cloned an item, and gave the original new content. An offline correction was stranded. Release 1.2 had that right.

**Cause.** CN2's fix put a node's identity before all else, even if it had kept nothing.

**Fix.** A block that has kept no inline node, or no word, is not followed if a new block has its whole text. Giving the label to any equal copy was
rejected: a new "Chapter 2" would take over the one that became "Chapter 3".

**Cost.** None.

**Test.** `TestAnOfflineCorrectionGoesWithTheNodeThatEditTreeMoves`.
