# TW5: a wait ended while the token was being renewed

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** A Go laptop had `Options.Renew`, and no token or a revoked one. `WaitSaved`, `WaitSynced` and `Leave` failed at once
with a refusal, and a moment later the work went through.

**Cause.** The laptop dials while `Renew` runs, and a wait excused only the refusal of an expired token.

**Fix.** A wait also excuses a connection that is refused as unauthorized, until `Renew` has returned twice since a manuscript last caught up.
Once would not do, because a refusal of the old token may still be on its way.

**Test.** `TestAWaitOutlastsTheRefusalOfATokenThatIsBeingRenewed`, in client. It also checks that a `Renew` which fails, or gives bad tokens, still ends the wait.

**Cost.** Such a wait ends a second and two calls of `Renew` later.

**Attacked.** On real processes a wait outlasts a missing or revoked first token, and a later revocation. But calls of `Renew` that fail while there is no network count too.
So a laptop that starts like that, without a token, still got the false refusal when the network returned (UD4, since fixed).
