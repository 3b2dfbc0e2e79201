# GR4: an expired token stored an image

**Found by** the tester of access.

**How it showed.** An upload began under a token of 3 s, ended 13 s later, and got 204.

**Cause.** A small body ended with a check of the token, and a large one with a check of the level. Only imports did both.

**Fix.** Every body ends with both.

**Cost.** An image whose upload outlasts its token gets 401, and is sent again under the next.

**Test.** `TestATokenThatExpiresDuringAnUploadStoresNoImage`.
