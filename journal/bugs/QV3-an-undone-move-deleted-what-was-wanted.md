# QV3: an undone move deleted what its deleter had since worked on

**Found by** the tester of [EG11's fix](../taking-back-a-rescue.md), which caused it.

**How it showed.** Ann's move saved a paragraph from Ben's deletion. He then changed its image, highlighted it, wrote on at its end, or typed in it offline. Her undo deleted it.

**Cause.** Only a change of the letters inside, which she had seen, counted as wanting it.

**Fix.** The record's hash covers marks too, and its mark takes the gap at the end. Whoever types or formats there also takes the record off, and writes the weakest Keep, which beats a Hide by an undo that has not seen it.

**Cost.** A key in a book with moves looks up one more mark. A comment or a suggestion writes no Keep, so it saves the text only if the undo has seen it.

**Test.** `TestAMoveThatIsUndoneLaterSavesNothing`.
