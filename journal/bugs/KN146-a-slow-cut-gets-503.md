# KN146: after 60 of 61 MiB are deleted, a cut's call can get 503 (open)

**Found by** [the audit of cold pins](../audit-of-cold-pins.md), on a starved machine.

**Cause.** From reading: the API gives the call 30 s, as it does any step, and that cut takes 7 to 11 s of processor time. The cut itself goes on, and nothing is lost.

**What was considered.** Waiting for as long as the caller does. But the owner never answers a call whose cut fails, so for a stuck book the 503 would become a hang.
The owner must first refuse such calls, with the reason. That was not built.

**Test.** Only the audit's probe "a cut of what is left", which needs a starved machine to fail.
