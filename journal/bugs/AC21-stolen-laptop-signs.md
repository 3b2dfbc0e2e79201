# AC21: a stolen laptop signed verified comments for ever

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** After its owner was revoked, its key still made signatures that every reader verified.

**Cause.** A certificate named no token, and readers knew of no revocations.

**Fix.** A certificate holds its token's lineage. Readers get the revocations, as digests, with their own certificate: at each
start and every five minutes. Nothing that a revoked key has signed verifies, in the editor or in a Word export. A laptop whose
certificate is revoked makes a new key. A certificate from 1.0 is covered by a revocation of its subject or sharer, but not by one
of an id.

**Test.** In `web/test/hostile.test.ts`: "a stolen laptop cannot sign new comments…" and "after a revocation, other people's
comments stay verified…".

**Cost.** The revoked person's earlier, genuine comments become unverified too: a thief can backdate, and nothing else dates a
comment. Certificates are about 100 bytes longer.
