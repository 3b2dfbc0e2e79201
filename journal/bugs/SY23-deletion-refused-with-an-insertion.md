# SY23: a deletion was refused together with an insertion that followed it

**Found by** the outside reviewer of 1.0's sync and recovery.

**Cause.** A laptop joins its edits into one entry, and the owner refused an entry whole.

**Fix.** The owner logs as many of a push's edits as it has room for, and refuses the rest. The other order is [JA1](JA1-deletion-behind-a-refused-edit.md).

**Test.** `TestADeletionIsSavedThoughAnInsertionBehindItMustWait` in `client`.
