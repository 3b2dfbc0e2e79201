# ER4: a suggested column move was settled by halves

**Found by** the tester of reviewing.

**How it showed.** It had five cards, and mixed verdicts put values under the wrong heading.

**Cause.** That of [LP11](LP11-a-suggested-column-move-garbled.md). And only the editor's panel grouped a column's cells.

**Fix.** Whole cells are moved, and a verdict on one settles all that name its column, in programs too. A row that a co-editor has added meanwhile
follows on Accept.

**Cost.** None is known.

**Test.** `web/test/suggested-moves.test.ts`, and law 5 in `web/test/laws.test.ts`.
