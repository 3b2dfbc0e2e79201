# QK4: a guest's new link made their offline remarks unverified

**Found by** the tester of the API, in GR9's fix.

**How it showed.** A guest commented offline under Ann's link, and came back with Bob's. The remark lost its signature.

**Cause.** The owner compares subjects, and a guest's subject is their sharer's.

**Fix.** A guest's laptop may add any guest's signature. Guests of one sharer could do so already.

**Still open.** Any other change of subject does the same, and guests can bring back each other's remarks. A note that signed its laptop's id might mend both.

**Test.** `TestAGuestsRemarksStayVerifiedUnderAnotherSharersLink`.
