# QS3: after a move to a versioned bucket, both archives lacked 10 s

**Found by** the tester of the operator's tools.

**Cause.** The first pass deleted the draft, which had gained a version each second, at two requests for each.

**Fix.** That goes on beside the passes, and is taken up again after each until it is done. Only a new draft waits for it.

**Test.** `TestPassesDoNotWaitForADraftToBeDeleted`.
