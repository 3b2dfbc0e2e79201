# LP11: a suggested column move garbled figures

**Found by** the tester of the editor and its binding.

**How it showed.** Opposite verdicts turned 200 and 250 into 20050 and 25200.

**Cause.** With Suggest on, moved blocks were not known by their nodes, so letters were compared across cells.

**Fix.** They are known by their nodes in either mode.

**Cost.** None is known.

**Test.** `web/test/suggested-moves.test.ts`.
