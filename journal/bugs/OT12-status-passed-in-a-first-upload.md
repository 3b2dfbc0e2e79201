# OT12: the status passed during a first upload

**Found by** the tester of the operator's tools.

**How it showed.** `stet status` succeeded while nothing could be restored.

**Cause.** A new shipper began as up to date.

**Fix.** It is unfinished until a pass has ended in a whole generation.

**Cost.** The status fails for a moment after each takeover.

**Test.** `TestANewOwnerDoesNotClaimThatTheArchiveIsUpToDate`.
