# GR2: a server that woke from a pause saved what a revoked guest had typed

**Found by** the tester of access and erasure.

**How it showed.** A guest typed 2.3 s after the link's revocation was confirmed. The guest's server, which had been paused, woke and saved it.

**Cause, fix and cost** are those of [GR1](GR1-woken-server-serves-a-revoked-reader.md), in the other direction.

**Test.** `TestARevocationIsConfirmedOnlyOnceNoServerCanActOnItsToken`.
