# WC4: revocations that were restored late took the tokens issued since

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** `stet restore --revocations` was run again once the servers were up. Ann's new token then got 401 for good.

**Cause.** Running servers took the old revocations for new ones, and extended them to every token that they had seen.

**Fix.** Into stores that are already filled, they go as amendments, just as when a server gives lost ones back.

**Test.** `TestRevocationsThatAreRestoredLateSpareTheTokensIssuedSince`. The tester's script passes.

**Attacked.** The case was run again on real processes: the stolen token is refused and the new one works, also after a restart. Reading the change found nothing. Wrong clocks were not tried.
