# LP1: two moves of one sentence, both rejected, doubled it

**Found by** the tester of the editor and its binding.

**How it showed.** Two people, apart, suggested moving one sentence. After Reject all it was there twice.

**Cause.** Each move left a struck copy. The two overlapped, so neither was taken back, and both copies were kept.

**Fix.** Moves of the same words get one verdict, and are taken back in turn. See [one action, one verdict](../one-action-one-verdict.md).

**Cost.** One card can settle another author's move.

**Test.** `web/test/suggested-moves.test.ts`, and law 1 in `web/test/laws.test.ts`.
