# AC11: `stet revoke --id LINK` succeeded and revoked nothing

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** The link went on working, and its token was stored in the list of revocations.

**Cause.** Whatever did not parse as a JWT was taken for an id.

**Fix.** The command finds the token within what it is given. The API refuses an id or subject that holds a JWT or `token=`.

**Test.** `TestRevokingALinkDoesNotReportSuccessFalsely`, `TestTheAPIDoesNotTakeATokenForAnID`.
