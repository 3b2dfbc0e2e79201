# UD4: calls of Renew that failed off the network ended a later wait

**Found by** a tester of the fixes to the clients and connectors, on real processes.

**How it showed.** A Go laptop started without a token or a network. When the network came back, `WaitSaved` ended with "token is malformed", and the edit was saved just after.

**Cause.** TW5's fix counted the calls of `Renew` that had failed before there was any refusal.

**Fix.** Only calls that begin after a refusal count.

**Test.** `TestRenewalsThatFailedOffTheNetworkDoNotEndAWait`, in client.

**Cost.** Where `Renew` keeps failing, such a wait can end one call later.

**Attacked.** On real processes the first case is right now, and a wait still ends if `Renew` keeps failing or returns a revoked or empty token. Nothing new was found.
If the manuscript is opened after the refusal, and `Renew` keeps failing, the wait took 26 s to end, as it did before the fix.
