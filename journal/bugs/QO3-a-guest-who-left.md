# QO3: a guest who has left a book may not change their own highlights

**Found by** a tester of [the desks](../desks.md), whose cost it is. The edit is taken back, with a notice.

**Cause.** A desk comes from the manuscript's key, which leaving forgets. The signing key stays, so the thread still reads as the guest's own.

**Open.** Nothing was tried. The exact cure is that page's first option, a connection that proves that it has the signing key. The case is in `testdata/cases`.
