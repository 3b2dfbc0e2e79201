# UA4: repeating an import of 1.0 is refused if the book has an empty cell

**Found by** a tester of the fixes to imports, on real processes.

**How it showed.** Under 1.0, a file added a row or a list, and Ben changed another paragraph. After the upgrade the same import got 412, for a conflict that there was not. Nothing was changed.

**Cause.** Since the fix of [TS8](TS8-two-imported-rows-had-one-id.md), the repeat picks other ids than 1.0 did, so the merge takes the two insertions for different ones.

**Still open.** The fix of TS8 stays, since the old bug was worse: it could silently make one row of two.

**Test.** `TestRepeatingAnImportThatPickedOtherIDsChangesNothing`, in convert, stands in for 1.0 by changing the new row's id.

**Failed attempt.** A refused merge was tried again with the book's ids for the containers that both had added, and counted as a repeat if nothing was then left to do.
That passed this case, but the file's next import split lists and tables ([XB1](XB1-a-list-that-both-added-was-split.md)). A needless refusal is the lesser harm, so it was undone.

**Second attempt.** The importer retries a refused merge with the book's new ids, in order, and takes that only if nothing is left to do. This time the file's version is stored with those ids, so its next import
splits nothing. `TestAFileThatAddsTheSameListAsAnotherGoesOnWithIt` is XB1's story. If the book has gained other lists or rows too, the ids cannot be paired, and it is still refused.
