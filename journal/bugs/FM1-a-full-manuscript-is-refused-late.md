# FM1: a full manuscript's refusal comes late

**Found by** [the audit](../audit-of-the-archive.md), with `--restores --seed 316`. It pastes a MiB of random characters at a time. The refusal came ten minutes late.

**Cause.** Only a weight that a cut has measured refuses an edit, so near the limit edits wait for a cut. One of 64 MiB takes about 40 s. After a cut of over 10 s
the manuscript rested for four times as long, with the server idle. An operator's cut and a returning laptop ended that rest, but waiting edits did not.
An earlier audit blamed the load, which only made the wait longer.

**Fixed in part.** A manuscript does not rest while edits wait for its weight. It still rests after a failed cut, for edits that have been refused,
and for commenters who have used up their share, since those cost the sender almost nothing.

| the same pastes, once each, on two shared cores | longest wait for one | from the first to the refusal |
| --- | --- | --- |
| before | over 140 s | stopped unanswered at 240 s |
| after | 45 s | 102 s |

**Cost.** A writer who adds and deletes a MiB at a time, just under the limit, can have the manuscript cut without a pause. Those cuts use the slow pool.

**Still open.** The refusal waits for the cuts themselves, here of 34 and 49 s. Two ways are untried. The weight could be logged before the snapshot is packed, which needs
a new entry. Or the ledger could keep a lower bound on it, and refuse by that.

**Tests.** `TestAManuscriptDoesNotRestWhileEditsWaitForItsWeight` in `internal/partition`. `TestATextThatIsTypedFullIsRefusedWithoutACut` in `internal/owner` is expected to fail.
