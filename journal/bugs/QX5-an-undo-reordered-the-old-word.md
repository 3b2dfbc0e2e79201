# QX5, QX8: one undo turned "12500" into "10025"

**Found** by the tester of the core. It came with the fix of EG27, and was in no release.

**How it showed.** A lone writer types a letter in a word, and the word is replaced in the same step, as autocorrect does. The undo brings
the old letters back in another order.

**Cause.** The undo noted all from the first to the last letter that it hid as the correction. In `1[nothing]25[9]00` that took in "25",
which `ClearOldWords` then moved as if a co-editor had typed it there.

**What failed (QX8).** The first fix ended the correction at the old word's own next letter. The same tester then replaced a word, deleted around it and
replaced the word that this made, all in one step: "a big old way." came back as "abig old way .". Letters that other actions restore lay in between.
Ending at any letter that shows would have cured that too, but would leave a co-editor's typing in the middle of a correction where it is.

**Fix.** Whatever is older than the correction was not typed in it. So the correction ends at the first such letter that shows.
The tester's fuzzer of lone writers then found no wrong undo in 3,700 histories.

A lead that words which are moved into an undone correction jump did not repeat in 252 variants, so nothing was changed for it.

**Tests.** `TestOneUndoOfALetterAndAReplacementKeepsTheOldWordInOrder`, for each place in the word, and `TestOneUndoOfTwoReplacementsOfAWordKeepsWhatLayBetween`.
