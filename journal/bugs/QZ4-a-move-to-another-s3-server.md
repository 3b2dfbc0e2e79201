# QZ4 (open, as part of OT11): a move to another S3 server stops the old archive

**Found by** the tester of the operator's tools.

**How it showed.** Nodes were restarted in turn with another `AWS_ENDPOINT_URL`. The old archive got nothing from the first restart on, and `stet status` failed.

**Cause.** A node opens the place that it follows with its own environment, so it looks for the old prefix at the new server.

**Fix.** None was built. A node would need two sets of credentials. The guide says to go by way of a shared directory.

**Test.** `TestTheOldPlaceIsKeptUpDuringAMoveToAnotherServer` is expected to fail. Its two servers are places in memory.
