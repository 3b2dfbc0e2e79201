# KN5 (also SY17, AC16): typing, or a commenter, ended a recovery

**Found by** 1.0's developers, whose notes admitted it. The outside review of 1.0 showed it with a test.

**How it showed.** After two million keystrokes or 204,000 anchors, a manuscript's recovery was over, and nobody was told. A laptop
that came back in time took the fallback.

**Cause.** `Owner.Recovering` was false once the window's estimate made the manuscript look full.

**Fix.** Size has no say in `Recovering`. In a recovery the window counts an eighth, as if it were kept for a pin. Edits beyond that
wait, their writers are told why, and `stet status` names the manuscript so that the operator can choose to end its recovery.

**Cost.** Commenters have 3,072 edits in all of a manuscript's recovery. Later ones stay on their laptops until it ends.

**Tests.** `TestTypingDoesNotEndARecovery` and `TestAFullManuscriptStaysInRecovery` in `internal/replica`,
`TestOnlyTimeOrAnOperatorEndsARecovery` in `client`, `TestACommenterCannotEndARecovery` in `internal/e2e`.
