# XB1: a list that two files had both added was split by the next import

**Found by** a tester of the fixes, on real processes.

**How it showed.** Two files add the same list or table, and both imports succeed. One file then adds an item or a column. That import succeeds too, and makes up to six tables of one.

**Cause.** The attempt at [UA4](UA4-repeating-an-old-import-is-refused.md) let the second import pass as a repeat, but kept the file's own ids in its version. The next merge wrote
the new item under an id that its neighbours lacked.

**Fix.** That attempt was undone, so the second import is refused again.

**Test.** `TestAListThatBothHaveAddedUnderOtherIDsDoesNotPassForMerged`, in internal/convert.
