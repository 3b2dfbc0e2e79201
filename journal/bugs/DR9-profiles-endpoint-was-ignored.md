# DR9: a profile's endpoint for S3 was ignored

**Found by** the reviewer of outside services.

**How it showed.** The backup went to the endpoint for all services.

**Cause.** The profile's `services` section was not read.

**Fix.** It is, in AWS's order. An endpoint with a path is refused, where the path was dropped.

**Cost.** None.

**Test.** `TestAProfilesEndpointForS3ComesFirst`.
