# QO3: a guest who has left a book may not change their own highlights

**Found by** a tester of [the desks](../desks.md), whose cost it is. The edit is taken back, with a notice.

**Cause.** A desk comes from the manuscript's key, which leaving forgets. The signing key stays, so the thread still reads as the guest's own.

**Fix.** The bookmark, which a laptop keeps of each book that it has edited and left, now has the desk's half of the key. A new copy takes it up.

**Cost.** 8 bytes for each such book. **Test.** `TestAGuestWhoHasLeftStillChangesTheirOwnHighlight`.
