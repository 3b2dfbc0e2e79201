# TS4: a saved change landed under a new heading

**Found by** a tester of the fixes of [TL1](TL1-a-merge-changed-the-wrong-row.md) and [TL2](TL2-a-cell-went-to-another-row.md), on real processes.

**How it showed.** A file made "Advance" and "Royalty fee" of the column "Fee". Ben's change to a fee ended up under Advance. The fix of TL2 caused it.

**Cause.** Doubt was heeded for rows, and not for columns. Columns were also compared by all their letters, among which the heading was lost.

**Fix.** The cells of a doubtful column are in doubt. The first cell of a row or column counts as much as all of its text, in any case of letters.

**Test.** `TestWhatHasNotMovedKeepsACoEditorsWork`, in convert.

**Cost.** That merge is refused, as it was before TL2's fix.

**Attacked.** Only by reading the change, and by random merges that left the columns alone.
