# FM1: a full manuscript's refusal comes late

**Found by** [the audit](../audit-of-the-archive.md), with `--restores --seed 316`. It pastes a MiB of random characters at a time. The refusal came ten minutes late.

**Cause.** Only a weight that a cut has measured refuses an edit, so near the limit edits wait for a cut. One of 64 MiB takes about 40 s. After a cut of over 10 s
the manuscript rested for four times as long, with the server idle. An operator's cut and a returning laptop ended that rest, but waiting edits did not.
An earlier audit blamed the load, which only made the wait longer.

**The first fix,** now removed, ended the rest while edits waited. The refusal still waited for the cuts themselves, and a writer who added and deleted a MiB at a time
could have the manuscript cut without a pause.

**Fix.** The ledger keeps a lower bound: the bytes that the last Seal found, plus those inserted, less four for each deleted character. That refuses at once.
The estimate reaches the limit a little sooner, so the bound alone would still have left edits waiting. Between the two, new edits are saved, up to 8 MiB beyond the limit, while a cut is taken in its own time.

| pastes of a MiB of random characters, once each, on two shared cores | longest wait for one | from the first to the refusal |
| --- | --- | --- |
| at first | over 140 s | stopped unanswered at 240 s |
| the first fix | 51 s | 125 s |
| the bound | 0.8 s | 15 s |

**What stays, as a limit.** An owner has no text. One deleted character can take any weight of marks along, and a new mark can replace old ones, so no count of edits bounds those from below.
A book that is filled by marks, or after many deletions, uses up the 8 MiB and then waits for the rest and the cut. So do the co-editors of a writer who churns that much just under the limit.
Refusing there would refuse edits that fit.

An insertion that names nothing counts too. So a hostile writer can make a book seem full until the cut which that asks for. The same bytes could have filled it.

**Tests.** `TestATextThatIsTypedFullIsRefusedWithoutACut` and the three after it in `internal/owner`, `TestTheLeastWeightIsNeverAboveTheTextsBytes`, and `TestEditsAtTheLimitDoNotEndAManuscriptsRest`.
