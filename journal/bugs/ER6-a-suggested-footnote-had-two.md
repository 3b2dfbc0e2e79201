# ER6: a suggested footnote had two cards

**Found by** the tester of reviewing.

**How it showed.** Mixed verdicts left a reference with no note, or the reverse.

**Cause.** The panel grouped only columns.

**Fix.** A reference and its note have one card and one verdict.

**Cost.** None is known.

**Test.** `web/test/footnote-edits.test.ts`.
