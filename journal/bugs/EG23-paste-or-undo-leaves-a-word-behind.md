# EG23. A paste, or the undo of a move, leaves behind a word that a co-editor has moved into the passage, or takes back his reordering

**Found by** the tester of the engine, on real processes.

**How it showed.** Ann moves a paragraph. Ben moves a word into it, or within it. She undoes. Or she cuts it, his offline move arrives, and she pastes. The result: "Two is." without the word, which is glued to another paragraph ("End. word"). "He quickly ran home" is "He ran home quickly" again.

**Cause,** in release 1.2. `doing.parts` takes along only characters with newer IDs, and moves the rest piece by piece in their old order.

**Fix.** An undo releases the move, and a paste moves the passage as it now reads; see [rule 4 and 5](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestLaws`, "a paste is a move".
