# ER5: a suggested row move tore another row

**Found by** the tester of reviewing.

**How it showed.** Rows that start with the same letters shared those, and showed as four torn rows.

**Cause.** That of [LP11](LP11-a-suggested-column-move-garbled.md).

**Fix.** Whole rows are moved, and both places get one verdict.

**Cost.** None is known.

**Test.** `web/test/suggested-moves.test.ts`.
