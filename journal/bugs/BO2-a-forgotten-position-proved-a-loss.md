# BO2: a writer could begin a recovery with an old attestation, though nothing was lost

**Found by** somebody attacking the fix for ST1.

**How it showed.** By reading, and then in a test. A recovery stops compaction in the whole cluster for 14 days, and makes edits wait.

**Cause.** Release 1.0's attestation covers every earlier position of its term, with any ledger. A writer could make up a state from before
that term began, which the log lacks. `ProvesLoss` also demanded that the log does not have the attested position, but that is
true as well of one whose term the ledger has forgotten.

**Fix.** The log must certainly lack the attested position (`Lacks`, in place of `!Has`).

**Test.** `TestAForgottenPositionProvesNoLoss`.
