# QK4: a guest's new link made their offline remarks unverified

**Found by** the tester of the API, in GR9's fix.

**How it showed.** A guest commented offline under Ann's link, and came back with Bob's. The remark lost its signature.

**Cause.** The owner compares subjects, and a guest's subject is their sharer's.

**A first fix** let a guest's laptop add any guest's signature. Any other change of subject still lost it.

**Fix.** A note [signs where it was written](../desks.md), and that laptop may add it under any token. Unsent notes of 1.2 have only the first fix.

**Tests.** `TestAGuestsRemarksStayVerifiedUnderAnotherSharersLink`, `TestUnsentRemarksStayVerifiedUnderAnotherSubjectsToken`.

**The rest cannot be had with [GR9](GR9-commenter-revives-a-remark.md).** To the owner, an unsent note of 1.2 under another subject's token is the same bytes as a replay of somebody's deleted one. Letting it through was the first fix, for guests,
and that was GR9's hole, so it has been taken out. Only the page, which has the key, could sign such a note again. `TestAnUnsentRemarkOfRelease12StaysVerifiedUnderAnotherSubjectsToken` is expected to fail.

**A later attempt** ([kept aside](../../experiments/vouching/README.md)) found one more fact. The ledger has the laptop's former subject until its next ask, so that session was allowed that subject's notes of 1.2.
The marked test passed, and so did about 110 others. It was not kept since, by reading, it opens GR9 again: a token need have no subject, and its laptop then chooses its own name in the ledger.
It also does nothing for guests, who share a subject, or if the connection breaks between the ask and the push.
