# UA4: repeating an import of 1.0 was refused if the book had an empty cell

**Found by** a tester of the fixes to imports, on real processes.

**How it showed.** Under 1.0, a file added a row or a list, and Ben changed another paragraph. After the upgrade the same import got 412, for a conflict that there was not. Nothing was changed.

**Cause.** Since the fix of [TS8](TS8-two-imported-rows-had-one-id.md), the repeat picks other ids than 1.0 did, so the merge takes the two insertions for different ones.

**Fix.** If a merge is refused, the containers that both sides have added in the same place, with the same text, are paired off. If the merge then has nothing left to do, the file is a repeat. Otherwise the refusal stands,
so the pairing never decides what is written.

**Tests.** `TestRepeatingAnImportThatPickedOtherIDsChangesNothing` and `TestContainersThatBothHaveAddedAreTheSameOnlyIfNothingElseDiffers`, in convert. The first stands in for 1.0 by changing the new row's id.
While it was marked, it also dropped a quote from one value, which no release does; that is mended.

**Cost.** A merge that is refused takes two more comparisons, and at times a second merge.
