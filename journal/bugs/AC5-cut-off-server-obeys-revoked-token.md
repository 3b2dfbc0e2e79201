# AC5 (AU8): a server that was cut off obeyed a revoked token

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** A token was revoked while one server was cut off or paused. Twelve seconds later it sent that server a DELETE,
and the book was gone once the network healed.

**Cause.** The server trusted its list of revocations however old that was, checked once, and then retried for 30 s.

**Fix.** Each request waits for a read of the revocations that began after it arrived; requests that come together share one read.
Laptops and calls to owners are served only for 4.5 s from the beginning of the last read. What a read finds ends connections and
requests before the read counts. When the trust runs out, requests that would change something are interrupted. `GET /v1/cluster`
still answers, since it is how an operator sees what is down, but then names no manuscript or subject. A call that had already
left for its owner cannot be recalled.

**Test.** `TestARevokedTokenDoesNothingThroughAServerThatWasCutOff`, `TestARevokedTokenIsRefusedJustAfterAServerWasCutOff`,
`TestAServerThatCannotReadTheRevocationsServesNobodyUntilItCan`.

**Cost.** One more read of the store for a request. A server that cannot read the revocations for 3.5 s sends its laptops away and
answers 503, even if their partitions are up.

**Attacked.** By reading, for a gap between a read of the revocations and the relay, imports, restores and `uncomment`. None was found but BA4.
