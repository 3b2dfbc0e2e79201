# GR10: a guest reworded another guest's remark, by giving the same name

**Found by** the tester of access and erasure.

**How it showed.** Two holders of one link each called themselves Maria. Over HTTP one reworded the other's remark, and it stayed verified.

**Cause.** The service signs for a token with a key that it derives from the token. The same link and name gave the same token.

**Fix.** Each token that `POST /v1/guest` returns has a random claim.

**Cost.** A guest who asks again is a new person, and must keep the first token to reword their earlier remarks. People who use the
very same token, without asking for a name, still cannot be told apart over HTTP.

**Test.** `TestTwoGuestsWhoGiveOneNameAreTwoPeople`.
