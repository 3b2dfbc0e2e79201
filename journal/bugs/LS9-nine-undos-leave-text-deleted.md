# LS9 (KN104). Nine writers delete one sentence and all undo that, and it stays deleted

**Found by** the tester of laptops' storage, on real processes.

**How it showed.** nine Node laptops delete the same selection offline, and sync. Each then presses Undo. The result: `We left.`

**Cause,** in release 1.2. docs/formats.md: `undoes` passes over a Hide that came when eight others stood. Its laptop still writes a Keep for it, and types no copy.

**Fix.** The Keep of such an undo claims the Hide's size, which cancels it. It also cancels others' Hides that are as large, so if the ninth undoes first, the words are back at once.

**Test.** `TestNineWritersCanUndoOneDeletion`.
