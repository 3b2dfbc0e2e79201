# UD4: calls of Renew that failed off the network ended a later wait

**Found by** a tester of the fixes to the clients and connectors, on real processes.

**How it showed.** A Go laptop started without a token or a network. When the network came back, `WaitSaved` ended with "token is malformed", and the edit was saved just after.

**Cause.** TW5's fix counted the calls of `Renew` that had failed before there was any refusal.

**Fix.** Only calls that begin after a refusal count. The fix was not attacked.

**Test.** `TestRenewalsThatFailedOffTheNetworkDoNotEndAWait`, in client.

**Cost.** Where `Renew` keeps failing, such a wait can end one call later.
