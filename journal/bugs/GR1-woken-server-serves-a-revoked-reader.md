# GR1 (KN150): a server that woke from a pause sent new edits to a revoked guest

**Found by** the tester of access and erasure, from a lead in the last round's notes.

**How it showed.** A guest read through a server that was paused for 2.4 s. The link was revoked through another. On waking, the
first sent the guest words that were typed after the revocation had been confirmed.

**Cause.** A server trusts its last reading of the revocations for 4.5 s, which is a lease. The call answered as soon as its own server had read.

**Fix.** `revoke` and `unshare` answer once every lease from before the append has run out. A repeated `unshare` waits too, since it
may overtake the first. A server that is alone does not wait.

The same mistake was in a token's expiry and in the access hook's answers: only a timer ended them, and a server that wakes may read
messages before its timers run. Each message is now checked against those deadlines (`internal/relay/deadline.go`).

**Not chosen.** Collecting every server's acknowledgement would be quicker, but needs a record of who holds a lease, and so a write for each renewal.

**Cost.** In a cluster a revocation answers after 4.6 s; it takes effect as soon as before. Each delivery has two more atomic loads,
and each batch one more reading of the clock. That was not timed.

**Tests.** `TestARevocationIsConfirmedOnlyOnceNoServerCanActOnItsToken`, `TestAccessEndsOnTimeThoughItsTimerIsLate`.
