# YG1: accepted words were lost after their author had merged their cell

**Found by** a tester of the fix of [ZS1](ZS1-a-code-block-defeats-an-acceptance.md), with two laptops, their editors and a real server.

**How it showed.** Ann suggested "good " in a table's second row, and Ben accepted it. Ann, offline, merged that cell with the one above,
and then rejected all suggestions. Keeping should win (D113), but the word was gone after they met, and `away()` listed nothing for Ann.
It is the same if she turns *Suggest* off for the merge. If she does not reject, the word stays, but as a suggestion again.
Merging two cells side by side, which moved no text, kept the word.

**Cause.** A merge that moves text deletes it and inserts a copy. With *Suggest* on, other text is only struck by that, but `tracked` in
`web/src/suggestions/track.ts` really deletes the author's own insertions. With it off, all of the text is really deleted.
So the acceptance lands on deleted letters, and the copy is rejected unopposed.

**Since when.** ZS1's fix did not cause it: the code before it does the same. 1.0 was not run. No fix was attempted.

**Test.** "accepted words stay if their author merges their cell and rejects them in a table", in `web/test/suggestions.test.ts`,
is expected to fail. Its twin without the merge passes.

**Since closed.** See [verdicts as Hides](../verdicts-as-hides.md).
