# AP8: a stream of small edits made a book forget its keys

**Found by** the tester of the HTTP API, and the checker of clients' requests as RN4.

**How it showed.** After 1,010 chunks with no keys, a keyed call's repeat undid a co-editor's change.

**Cause.** One list of 1,000 receipts served both to remember keys and to order calls that are under way.

**Fix.** A receipt is logged only for a key. The owner orders calls in memory, by the index that each has read. One from before its takeover, an adoption or its last
forgetting is planned again.

**Cost.** A field of the API's own pushes has changed its meaning, so servers and nodes must be upgraded together. A failover plans the calls under way again.

**Test.** `TestCallsWithoutKeysPushNoKeyOut`; `TestACallThatAnOwnerCannotVouchForIsOvertaken`.
