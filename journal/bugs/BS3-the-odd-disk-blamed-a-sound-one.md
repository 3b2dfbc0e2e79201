# BS3: a disk from before a restore told the operator to empty a sound one

**Found by** somebody attacking the fix for ST3.

**How it showed.** Its node said that it waited for another, "whose disk is of another cluster", and the manual said to empty such a disk.

**Cause.** Only the node of the older cluster waits, so the node that the message named was always in the newer one.

**Fix.** The node says that its own disk may be from before a restore, and the manual says which to empty.

**Test.** `TestADiskFromBeforeARestoreBlamesItself`.
