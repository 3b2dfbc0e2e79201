# ER1: verdicts lost or doubled a sentence that was corrected and moved

**Found by** the tester of reviewing.

**How it showed.** Its two cards were unrelated, so mixed verdicts left it nowhere, or twice.

**Cause.** The halves of a move were paired by equal text, and only if each had just one suggestion. Otherwise the move was a copy.

**Fix.** A suggested cut strikes its words under a name of their own, and the paste moves what has that name, with any suggestions on it. See [one
action, one verdict](../one-action-one-verdict.md).

**Cost.** None is known.

**Test.** `web/test/suggested-moves.test.ts`.
