# QK4: a guest's new link made their offline remarks unverified

**Found by** the tester of the API, in GR9's fix.

**How it showed.** A guest commented offline under Ann's link, and came back with Bob's. The remark lost its signature.

**Cause.** The owner compares subjects, and a guest's subject is their sharer's.

**A first fix** let a guest's laptop add any guest's signature. Any other change of subject still lost it.

**Fix.** A note [signs where it was written](../desks.md), and that laptop may add it under any token. Unsent notes of 1.2 have only the first fix.

**Tests.** `TestAGuestsRemarksStayVerifiedUnderAnotherSharersLink`, `TestUnsentRemarksStayVerifiedUnderAnotherSubjectsToken`.
